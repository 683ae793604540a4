# What a check from outside found

Someone who had written none of Perch recorded requests and probes under random faults at `a2307b3`, with a recorder of their own, and judged them against
[the promises](../docs/promises.md). Our 49 scenarios and 300,000 seeds had passed. This entry has four of the findings. Each got a test first, which was seen to fail.

## A stopped VM got packets after 3 s

41 probes in 3 incidents, at 4,000 hosts. Each time a VM stopped at home on a host that was frozen or cut off, and reflectors were lost in the next 3 s.
A stop at home sends no route, so delivery ended only when the host went down, after 2.5 s. But one "up" outvotes any "down", and the last word of a lost reflector
stands for 2 s. It was [the fourth bug](stopped-vms.md) of its family, and all had one cause: the deadline needed *every* reflector to agree in time.

| Option | For | Against |
|---|---|---|
| Ignore a peer that has gone quiet | Small | A fifth patch; and a frozen reflector's own verdict still stands on each host |
| Feed every stop at home as a marker | No special case | Gives up what blocks are for |
| Hosts drop what any live session lists | Needs one reflector | A stale one hides a new VM at that address, and a restarted one forgets |
| **Holes, which one word opens and one word closes for good** | Needs one reflector, and no verdict | Two fields in each keepalive, and a list on each host |

Only the last was built. A stop at home that its host has not confirmed in 1 s is a **hole**, and rides on the next keepalive to every host. It wakes nobody, so a slow fleet
is not made slower. A reflector leaves a stop out only when the host has confirmed it, to it or to a peer. That stays true, so a host keeps one number, how far any
reflector has checked, and ignores older news. That replaced the list in `Verdicts`, its timer, and the rule by which hosts kept it.

**What failed.** At first any omission closed a hole. An old case failed at seed 16: a restarted reflector whose history lacked the stop closed what another had opened. Such a reflector now says where its
history begins.

At first a hole also closed when its host was given the address again. We took that for rare, wrote it down as a limit, and landed it (`92aedc8`). The new scenario broke `converged` with it on its first run:
a start takes the address that a stop has just freed, and the *old* VM got the packets. The simulator had looked only at addresses with no VM; once it asked which VM got a packet, 10 of 82 seeds failed.
Now only a confirmation closes a hole, and peers pass those on. Seeds 8 and 299 then failed, with a marker released seconds after its stop, so a marker that the block's host has not taken is a hole too.

**What stays.** The 2.5 s rule, for a host that is stuck behind a lagging reflector, and for more than 256 holes.

## A thawed host sent to dead ones for 4.6 s

It has 3 s. The reflectors had lost the control majority for 1 s, and so listened anew for 4 s, although they had heard most hosts throughout. That was the price of the third fix for stopped VMs,
and we had listed it as a limit, but the promise has no such exception. Holes do that job now, so the rule is gone: a reflector listens only after it was not sound.

## One cut link gave 504s

32 writes through a follower, whose link to the leader was cut. We learnt a write's fate from the log: its entry turns up, or a later term does. But the detour kept the leader in office, so neither came.

To send the entry again is not safe, as the first copy may still arrive. To have the leader remember every outcome needs a rule for forgetting. So the follower asks for a **fence**: the leader takes
that attempt no more, and commits an empty entry. If the follower gets to that without seeing its own, the attempt is void, and it makes another. The leader keeps one number for each server.

## `wait=converged` answered early

A server that had just restarted passed a write on before it had read its own log. It knew of no host, so every host had the change. It now waits until it has the write itself.
`TestARestartedServerWaitsForEveryHostsReport` has the disk, the verdicts and the reports come in five orders.

## Why we missed them

| Finding | Our checks | Now |
|---|---|---|
| Stopped VM, thawed host | The simulator judged deadlines only after the faults had stood still for seconds. A scenario has one story, and `random` overlaps them only by chance. So a fault seldom fell *inside* the deadline of another | `TestDeadlinesHoldWhileFaultsKeepComing`; `stop-and-reflectors-lost`, `thaw-and-majority-lost` |
| 504s | The store's test of one cut link retried until a write got through. `leader-cut` cuts the leader from all its followers, which ends its term | `TestWritesInFlightSurviveTheCutOfOneLink`; `follower-cut` |
| Early answer | The simulator's control server was given the hosts at its start, with a comment that the real one waits for them. It did not | The test above |

The new simulator test keeps a stopwatch on each condition of the two promises, and judges about ten times a second. Its first version drew faults evenly, and passed 1,000 seeds **on the broken code**:
a host that is lost is down within 3 s, so chance seldom puts a stop and a second fault there. It now stops a VM as it hits the host, and hits servers just after that fault begins and as it ends.
On the broken code, 10 seeds up to 678 fail, 9 for a stopped VM and 1 for a dead host (`go test ./internal/sim -run KeepComing -seeds 1500`, which stops at 10).
The scenarios fail there too, at 24 hosts: `follower-cut` with 326 violations, `thaw-and-majority-lost` with 505, and `stop-and-reflectors-lost` with 2.

With the fixes, 10,000 seeds of each of the simulator's six random tests passed (`go test ./internal/sim -seeds 10000`), and so did the three scenarios at 24 hosts. None of that was at 4,000 hosts.
A stop that is [older than a restarted reflector's history](checker-corrections.md#a-fourth-reading) gets no new hole, and that fault is still open.
