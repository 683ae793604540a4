# Bug 05: two servers and all reflectors go back, and the third passes on their answers

State: fixed

Found by the reviewer of the store, at `8e48481`.

## How it showed

`checks/run store/survivor` at `08ac22b`: the third server confirmed a write on the older history, and 3 s after its return the other two still answered reads from it.
It did keep its log by then, which it had not at `8e48481`.

## Cause

Only the follower looked for a fork, and only by term and index. It refused the leader's entries, but the leader took its forwarded requests, and never learnt why it was refused.

## Fix

Every answer to a leader, and every forwarded request, carries the last entry that its sender knows to be committed, with a checksum. The leader takes neither
until it has found that entry. If it has compacted the entry it looks for the sender's checkpoint in its state, and it sends no snapshot before that. A server whose disk has failed still shows its entry.

A leader that lacks the entry refuses every request at once, and commits the same claim with which a host halts the cluster. So there is one kind of halt:
it reaches the other servers and the reflectors, outlasts restarts and the server that knew, and ends by the same override.

Two things must not halt a sound cluster. A founder that has strayed shows nothing. And an entry counts only if its holder has seen no later term than the leader's, for a later leader may have committed it.

## Test

`TestTheServersThatWentBackStopOnceOneThatKnowsReturns` (following, with a failed disk, and far behind), and with real processes `TestAServerThatRanOnHaltsTheTwoThatWentBack`. With the leader's check taken out, the first printed "the server that knows better has confirmed a write on the older history" in two cases, and "gave up waiting until both have halted" in the other.
`TestAFounderThatStrayedStopsNobodyElse` guards against the false alarm. `checks/run store/survivor store/rollback-beside` passes.
The audit's six `rollback-*` workloads, `old-copy` and `old-copies` were clean in one run (seed 72533).

`TestAServerThatNeverRestartedWaitsWhenBothOthersWentBack` had failed in CI. That was not reproduced: it passed 20 runs of 20 after the fix, with the race detector, on four busy cores.
By reading, it could fail if the third server knew of a commit that the snapshots lack. That server then passed writes on, or never said that the cluster had halted. It now refuses them, and says so.

## Cost

`perch-store/3`, with some 60 more bytes in each message. Two servers that went back used to go on beside a third that stood aside. Now all three wait for an operator, even if only reads' empty entries were lost.

## Second reading

With the leader's check taken out, all three cases of the store's test failed.

The store's two random tests could not see a false halt, as their machine goes on after one. They now fail at a halt. There was none in 36 longer runs, with one to three witnesses, bad disks, snapshots and changes of members.

One false halt was found by reading. A founder that had strayed still showed its entries in its status for up to 50 ms after it learnt of the newer roster, and a leader reads that before it sends a snapshot.
That is mended. `TestAFounderThatStrayedShowsNothingInItsStatus` printed "it shows entry 4 of term 2" before.

A later reader checked the change that `2dc0111f` made to that test, after it had once printed "confirmed a write on the older history". The set-up was at fault, and not the elections.
A leader overlaps its calls once a round trip seems to take 2 ms, as on a busy machine. With 30 ms to control-3, and 1.5 s between the heal and the restarts, the old form failed in 3 runs of 6.
In just those three, control-3's disk had both writes before any server restarted, and the VM could be read: nothing was lost. The new form passed 6 of 6 there, with no write on that disk. It asks the same as before.
