# Bug 347: a leader with a slow disk keeps the lead for good

State: partly fixed. The last write that it committed can still fail, and so can writes that need its disk

Found by the tester of the core.

## How it showed

Each sync took 1.1 s on the leader, and the other two servers were healthy. Of 300 writes, 101 to 158 got 504, and a host that booted was not ready after 15 s. That breaks D3 and B3.

## Cause

A leader gave way only if one sync took over 2 s. But a write waits for about four of its syncs in a row, and has 4 s. The barrier that a host needs to get ready has 1 s.

## Fix

After three writes to its disk in a row of 200 ms or more, the leader asks the others what theirs take. If a majority without it is up to date and four times as fast, it hands the lead to one of them.
That only makes a server stand early, as when a leader is stopped, so the votes pass the same gate as any.

Raft attends to a handover only between syncs, so that took about four. With 1.7 s for each, 70 of the script's 300 writes still got 504, where 266 had.
So if a write took 0.7 s, and the next has lasted as long, the leader asks the heir to stand at once, without waiting for Raft.
Giving way at the first slow sync was not built: any disk has one now and then ([bug 185](185-one-slow-sync-stops-writes.md)).

The election may need the slow server's vote, or a witness that is as slow. Its rounds of 200 ms then failed one after another ([bug 48](48-slow-disks-elect-nobody.md)).
So the leader's last heartbeats say what its disk takes, and the others give a round four times that, up to 2 s.

The slow server learnt what became of its writes from its own log, some syncs later: 10 or 20 of 20 failed with 1.9 s for each, in two runs.
Now it takes the heir's word for who leads, asks it which attempts its log has passed over, and sends those again (`internal/store/deposed.go`). Then 1 of 20 failed, in each of three runs. An heir of an earlier release does not answer that.

For a while a leader did not hand over if too few witnesses were at work to do without it. With two reflectors down and 1 s for each sync, 6 to 10 of the first 20 writes then failed, where all 20 had.
That was undone, as the tester of the core found that they went on failing for good. After a handover none does (`checks/run slow-leader-gives-way`, `TestALeaderWithASlowDiskGivesWayWhileMostWitnessesAreDown`).

**What is left.** The writes during such a handover, whose election needs that disk. And a write that the slow server had already committed gets its result only from that server's machine: the heir keeps none.

The next table is from before those two changes. These are the writes that failed, of 60 in 12 s through a healthy server, in three runs each in one process:

| Each sync | Other fault | With only the first fix | With long rounds in a handover |
|---|---|---|---|
| 0.5 s | two reflectors down | 20, 20, 20 | 0, 0, 1 |
| 0.75 s | two reflectors down | 37, 50, 40 | 9, 8, 16 |
| 1 s | two reflectors down | 59, 60, 60 | 52, 60, 60 |
| 0.5 s | two reflectors as slow | 0, 17, 22 | 0, 0, 0 |
| 0.75 s | two reflectors as slow | 33, 33, 33 | 19, 23, 23 |
| 1 s | two reflectors as slow | 29, 40, 50 | 29, 34, 44 |

Long rounds in every election after a slow sync were tried too. They did better with slow reflectors (19 in each run at 1 s), and no better with two down. They were not kept, as any round that is lost then costs seconds, which was bug 185.
If most servers have slow disks, there is no better leader.

## Test

`TestALeaderWithASlowDiskGivesWay`, `TestALeaderWithAVerySlowDiskGivesWayInMidWrite` and `TestTheElectionOfAHandoverAllowsForTheLeadersDisk` each fail without their part of the fix.
`TestALeaderHasNoHeirWhileItWouldStillWaitForASlowDisk` and `TestOneVerySlowWriteCostsNoHandover` hold it to handovers that help.
`TestNoWriteFailsWhileALeaderWithAVerySlowDiskGivesWay` passed through a follower, in its one run, and now writes through the slow server. It and `TestNoWriteFailsInAHandoverWhoseElectionNeedsTheSlowDisk` are expected to fail.
`TestAWriteThatWaitsForASlowLeadersDiskGoesToItsHeir` fails unless the heir is asked, and `TestASuccessorCallsNoSavedAttemptSuperseded` holds its answer to the log.
The tester's script is `checks/run leader-with-a-slow-disk`. With 1.1, 1.7 and 1.9 s for each sync, all 300 writes were saved and the host got ready, in one run each.

## Cost

A server's status and a heartbeat each have one more field, in `perch-store/6`. If the heir of a slow leader dies in its election, the next can be 2 to 4 s later. A disk that is slow for only a second may now cost a handover, during which writes wait.

## Second reading

Of the first fix, on real processes, with 300 writes in each run, on a very busy machine. No confirmed write was lost, and none that got 503 was saved.

With 0.3 s for each of the leader's syncs, all were saved, in one run each: with two reflectors down, with all reflectors as slow, with the followers cut from each other or from the reflectors, and with a slow disk that followed the lead through 12 handovers.

**Writes fail from about 0.5 s, if the election needs a slow disk too,** as in [bug 48](48-slow-disks-elect-nobody.md). The leader does not ask about that before it hands over. The runs differ too much to say whether the fix makes it worse:

| Each sync | Other fault | Writes that failed, in each run | Before the fix |
|---|---|---|---|
| 0.35 s | two reflectors down | 288, 0 | 259, 0 |
| 0.5 s | two reflectors down | 109 | 47 |
| 0.7 s | two reflectors down | 110, 117 | 120 |
| 0.5 s | two reflectors as slow | 44, 48, 145, 60 | 0, 40, 76, 23 |
| 0.6 s | two reflectors as slow | 95, 17 | 32 |
| 0.5 s | all reflectors as slow | 48, 43 | 21 |
| 0.7 s | followers cut from the reflectors | 3 | not run |

Another reader tried the handover in mid-write on real processes, with writes through all three servers, on a very busy machine. No confirmed write was lost, and none that got 503 was saved.
These writes failed, of 102 to 161 in each run:

| Each of the leader's syncs | Now, through the others | Now, through the leader | At `0335f00`, through the others | At `0335f00`, through the leader |
|---|---|---|---|---|
| 0.75 s | 0, 0 | 6, 7 | 8, 0 | 9, 0 |
| 0.9 s | 0, 0 | 9, 0 | 0, 12 | 1, 1 |
| 1.3 s | 0 | 6 | 4 | 5 |

So it helps the other servers, and not the slow one. Stalls of 1.3 to 1.5 s failed no write in six runs: of the leader's disk, of all disks, and with two reflectors down. They cost three handovers, where `0335f00` made none.
With all three servers at 0.75 s, most writes failed, as they did before.
