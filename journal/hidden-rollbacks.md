# Two rollbacks that a running server hid

If one control server kept running while others went back to snapshots, it could confirm writes on the older history, and in one case the hosts never noticed.
Now a checkpoint names the Raft term of its change, and a starting server skips terms whenever its survey could miss a rollback.
Both cases have a test in which a write was confirmed before, and none is now; the list of branches keeps 16 elections apart, however many there were.

Both were found by reasoning, and then reproduced with `go test ./internal/enrol -run 'FormerLeaders|BothOthers'`.

## A former leader's unconfirmed writes

C leads, is cut off, and appends a write. A and B elect a leader, and confirm another write with the same seq. A dies, and B and the reflectors go back.
C's log now wins. Its write has the lost one's seq and branch, so the hosts' claim looked true, and the cluster never halted.

| Option | Outcome |
|---|---|
| Begin a branch when terms are skipped | Not built. It comes too late: both writes are from before the rollback |
| Each new leader commits a branch with a random id | Not built. The list grows with every election, and a checkpoint from a forgotten branch could be neither believed nor refused |
| A checkpoint names its term, and a branch only its last term | Not built. It finds every lost change. But if the newer disks are put back, a host that took C's write would pass for one of their history |
| **A checkpoint names its term, and the list has an entry for each of the last 16 terms with a change** | Chosen. Terms have an order, so older entries can be merged, and a lost change is still found |

The state machine takes the term from the entry that it applies, so an election needs no further entry or message.
A merged entry accepts any of its terms. That hides no lost change: a leader has all that was committed before its term, so a log that lacks
a change has no later term in that branch. Merging loses only the case in the third row, for a host that stays away while 16 more leaders write.

The list still grows by one entry for each start that begins a branch, as it did before.

## Two servers go back

A, B and the reflectors go back, and C has lagged. All three servers answer the survey, so it rested on no witness, and no terms were skipped.
C did not repeat its start-up check, and confirmed writes until a host's claim arrived.

| Option | Outcome |
|---|---|
| C tracks which of the others have restarted | Not built. As a follower it hears only the leader, and it would need a new check before every answer |
| **Skip terms unless nodes that kept running rule out a rollback** | Chosen. C cannot commit with a restarted server without seeing its term, and it already repeats the check then |

The nodes that count are servers at work that are part of every majority, or all the reflectors. So nothing changes when one of three servers restarts, or when only control servers do.

**The cost.** If two servers restart while a reflector is down or has restarted, the third now holds requests for 2.5 s too. `available` held in
`perch check --hosts 12 --scenario two-restart-with-no-reflector,power-loss,no-server-left,majority-lost,one-back-of-two`. It was not measured with a large fleet.

A server that finds a leader in this case skips terms at once, and so deposes it. To wait, as it does when its survey rests on a restarted witness, could last for ever:
with no reflector, that leader commits nothing without this server.

## The planted bug

`reuse-the-branch` now takes out the term as well as the random id. A start after a rollback skips terms, so the term alone would tell the two histories apart.

## A second reader

A second reader checked the terms in checkpoints, and found no fault in them. The claim that a merged entry hides no lost change has one condition: after a rollback, no change may enter the log before a new branch has begun.
An entry of the list accepted any term between the previous entry's and its own, merged or not. So a write that got past the start-up check could take a lost change's seq and pass for it.
The reader found [ways past that check](skipped-terms.md#a-second-reader). Each entry [now keeps its first term too](whose-check.md), so the list is exact for the last 16 elections.
