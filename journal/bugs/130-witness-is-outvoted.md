# Bug 130: one server and one reflector are resumed, and a confirmed write is lost although another reflector says so

State: partly fixed. Fixed while the reflector that knows was in reach at the snapshot, and answers in time. If it is silent it cannot be

Found by a second reader of the fix of bug 2.

## How it showed

In a second reading of [bug 2](02-resumed-machine.md). A and B confirm a write with the notes of R1 and R2, while C and R3 are cut off. A dies. B and R2, which may share a machine,
are resumed from a snapshot of its memory. It is the same if R2 is emptied. B and C then elect a leader, and confirm writes on the older history.

## Cause

R1 declined to note the election, as it held an entry that the candidate lacked. But R2 and R3 are most of the reflectors. Once they had noted an entry of the new term, R1's record was replaced.
A server that restarts would have believed R1.

## Fix

One witness's signed entry that the candidate lacks now stops the election, unless the candidate has an entry of a later term (`forkGuard.vetoed`). An election waits up to 50 ms for the witnesses that are in reach.

That left a reflector that is merely late, as it is likely to be: a resumed server has to dial again every member that ran on. Those new connections are also the one sign of the resumption that no clock can hide.
So a member with a new connection is now *on probation* (`probation.go`). A reflector's note, or a server's promise that stands in for another server's, counts only once every other witness in reach has been asked since, or after 1 s.
A witness whose connection ended under 1 s ago is in reach. That holds for elections, commits, answers and reads.

That left the case in which every member that confirms the write was resumed too, or was frozen throughout the lost life, and so has kept its connection. Only the connection to R1 is dead, and the leader finds that out when it uses it.
So no write or read is confirmed until every witness in reach has answered an *echo*, which waits for no disk (`echo.go`). It gets 50 ms and two round trips, in which a kernel that has forgotten the connection resets it, however busy the reflector is.
A reset puts every other member on probation, until that witness has been asked, a dial to it has failed, or 1 s has passed. To wait for every witness's *note* would hold all writes for the slowest disk.

A kernel that still has the connection, as after a short lost life, ignores the old packets. The tester of the store showed that with plain sockets.
So a witness that leaves an echo unanswered is dialled afresh. If it finishes a handshake within 100 ms and three round trips, the leader waits for the old connection to time out, and takes that for a reset.
These times are choices: a longer one would hold all writes for as long whenever a reflector freezes. Until it has answered, one witness begins a probation once in 3 s at most ([bug 1840](1840-second-reset-is-ignored.md), [bug 1841](1841-link-times-out-before-the-new-dial.md)). At first there was no such limit, and one whose connections kept dying stopped all writes.

A reflector also saves its checkpoint once a second. It used to do so only for a new host id, so one that had restarted reported no loss.

**What is left cannot be fixed.** In one run R1 is down, or later than that. In another, A and R1 die at the moment of the snapshot, no write is made, and B and R2 are only paused.
B, C, R2 and R3 have the same memory and get the same packets in both. In the second they are a majority of each kind, and must go on ([P3](P3-nobody-knows.md)). A longer wait only moves the line.
An R1 that was out of reach only at the snapshot is not covered: that is [bug 1844](1844-witness-was-down-at-the-snapshot.md).
A, a host, or R1 halts the cluster when it returns, within the limits of [bug 131](131-all-resumed.md). R1 does not if it died within a second or so of the write, and so has only its note. Nor may a note alone halt it. Take two runs in which C and R3 are cut off, and A stays dead.

1. R1 and R2 note the write, and A confirms it. A and R1 die before R1 has the change. B and R2 are resumed.
2. R1 alone notes it, and A dies before it has confirmed it. R1 dies. B is resumed, and R2 is only paused.

B, C and the reflectors are the same in both. In the second nothing confirmed is lost, and only one server went back, so the cluster must go on.

## Test

`TestOneWitnessThatKnowsOfAWriteStopsAnElection` printed "a write was confirmed on the older history" in 3 runs of 3 without the fix.
`TestAResumedLeaderWaitsForAWitnessThatIsLate` and `TestAnElectionWaitsForAWitnessThatIsLate` printed the same in 3 runs of 3 without the probation.
`checks/run resumed-server-waits-for-a-late-reflector` has real processes, and a reflector that is 0.8 s late. Before the probation it confirmed writes on the older history, in 2 runs of 2.
`TestAResumedLeaderWaitsForAWitnessThatResetsItsConnection` printed the same without the echo, for one server and for three. So did `TestAResumedLeaderWaitsForAWitnessThatIgnoresItsConnection` without the new dial.
Both now set the waits for a witness to an hour, so that the machine's load decides nothing. They allow no confirmed write, and end only once a server has learnt of the lost one.
`checks/run resumed-server-waits-for-a-dead-connection` has both cases on real processes, with a firewall in the place of the kernel that resets or ignores. With 87a1b11d an answer came from the older history in each, in one run. Now none does.
`TestAWitnessWhoseConnectionsKeepDyingStopsNoWrites` failed without the limit.
`TestAReflectorThatHasRestartedShowsALostChange`, and `checks/run restarted-reflector-shows-a-lost-write` with real processes, both failed while the checkpoint was not saved.
`TestAResumedServerAndWitnessLoseNothingWhileTheOtherWitnessIsDown` is expected to fail. The Go tests play the lost life themselves.
With the veto, it and the first did as they should in 20 runs with the race detector. `checks/run store/resumed` passed, and so did seven scenarios of elections and bad disks, with 30 hosts.

## Cost

Every write and read waits for a round trip to the furthest reflector, which overlaps its commit. A reflector that freezes or dies holds them up once, for 50 to 150 ms. With one reflector of three at a round trip of 0.3 to 1 s, every write took that long, where 87a1b11d took 0.03 s. The leader makes one more call to each reflector for each round of notes.
While the intent changes, a reflector replaces one small file each second.
An election or a write that needs a member which has just connected waits up to 1 s, if a reflector is slow or was lost just then.
An election takes up to 50 ms longer while a reflector hangs or has just been cut off. If a server has lost its disk, one reflector's note of an entry that was never confirmed can make the rest wait for the server that has it.

## Second reading

Without the veto, `TestOneWitnessThatKnowsOfAWriteStopsAnElection` failed in its one run.
By reading: a resumed B that still leads needs no election, so nothing waits 50 ms for R1. If R2 and R3 note a write before R1 has declined, that write is confirmed on the older history, and B then stops.
The proof covers that, as R1 is late; the README now says so. The probation came after this reading.

`TestAResumedLeaderWaitsForAWitnessThatIsLate` failed once with the race detector, and not in 86 more runs of its cases. It broke only the direct connections, and a detour from the cluster's start can last a second, which no resumption would leave working.
With such detours made on purpose it failed in 2 runs of 6, and in 6 of 6 without the echo. It now waits for them to end. A second reader found it as strict.
