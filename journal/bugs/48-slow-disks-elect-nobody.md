# Bug 48: with 100 ms for a sync, no leader is ever elected

State: partly fixed. An election still takes over 3 s if its three syncs do

Found by the reviewer of CI, at `8e48481`.

## How it showed

A cluster on slow disks worked until its leader was lost. Then every write got 503, for as long as the disks were slow.
One slow voter, or slow reflectors, were enough (`checks/run slow-disk`).

## Cause

A round of an election had 200 to 400 ms, after which Raft forgets its votes. It needed up to seven syncs in a row:
the term, the vote's term and the vote's name, on the candidate and again on the voter, and then the witness's note.

## Fix

- Only the term is synced. A stored vote is never read, as every start abstains through the stored term.
- A round gets four times what the server's last write took, up to 2 s. After two rounds that fail, each gets twice as long as the last, up to 0.8 s,
  for the slow disk may be another machine's. A server that may have voted waits as long for the result (`internal/store/pace.go`).
- That still elected nobody if another machine's syncs took over 1.6 s. So a voter now says what its disk takes, and the candidate times the witnesses' notes.
  After two rounds that fail, a round gets at least that long, counting up to 2 s for each sync. A slower disk counts as hung.
- Going by one write was itself [bug 185](185-one-slow-sync-stops-writes.md), and waiting out a round before any term had begun was [bug 258](258-candidate-waits-out-a-round.md).
- Learning of a slow disk from rounds that failed took 7 to 18 s. So a round now lasts for as long as its calls can still win it, up to 6 s (`internal/store/round.go`).
  Its voters ask the candidate, and wait. A server with a longer log is not held back, and a round that has met a refusal goes by the clock as before.
- A node no longer holds the lock on its roster while it saves a new one. Every ping and every write needs that lock.

## Test

`TestSlowDisksElectALeader`. Without the fix all three cases printed "gave up waiting until c3 saves a write" (or c2), after 20 s.
`TestNobodyWaitsWhileARosterIsSaved` printed "the roster cannot be read until the disk has answered".
Both outside checks pass now: with 120 ms a sync, a write was saved 1.3 s after the leader died.

`TestAVerySlowDiskElsewhereLetsALeaderBeElected` has a voter, and a reflector, with 1.8 s for each sync. Before the last part of the fix, none of 16 such clusters had a leader after 40 s. With it, all 16 had one after 7.2 to 14.5 s.
It replaces an expected failure that waited only 8 s, too short for the rounds that it takes to learn of the disk.
The outside audit pointed out that this left the 3 s untested. So the same test now also holds the election to 3 s.
Before rounds went by their calls it took 7.4 and 7.9 s with the slow voter, and 12.6 and 14.2 s with the slow reflector. Now each whole case took 2.2 or 2.3 s, and the test fails if the election takes more than three terms.
With `-race` at a load average of 150, one election of 12 took 3.1 s. So the 3 s are still marked as failing now and then.

**What is left** is the three syncs in a row. With 1.1 s for each the election took 3.3 s, and `TestAnElectionAmongVerySlowDisksEndsInTime` is expected to fail.
The library saves a candidate's term before it asks for votes, and a witness may note only what a majority has promised. To overlap the first two was not tried.
It could not meet the 3 s with such disks either. The first write needs a voter's sync, then a witness's, and then the entry's own, each of which may begin only after the last: 3.3 s. It would help only where syncs take under 1 s.

## Cost

None known with syncs under 50 ms. After several failed rounds, a split vote costs up to 1.6 s in place of 0.4 s.
Beside a disk that is slow again and again, it costs a round that is long enough for that disk. Replies between servers have one more field, and so has a status, which an earlier release ignores.
A voter whose disk hangs holds a round open for 2 s, and witnesses whose disks hang for 6 s.

## Second reading

With a fixed round, two of the three cases of `TestSlowDisksElectALeader` failed. Both outside checks pass. A reflector with syncs of 1.8 s let nobody be elected in 8 s, in 3 runs of 3: that has been mended since.
`TestFollowersReplaceALeaderWithoutRaftsTimer` is as strict: the pace leaves `never` alone, and would have overwritten an hour. `keepNoLog` sets what was set before, through `tune`.

A later reader: on real processes the leader was killed with slow syncs on all other nodes, once each. A leader was elected after 2.4 s with 250 ms for a sync, 5.0 s with 700 ms, 18.3 s with 1.5 s, and 14.4 s with 900 ms for every other sync.
