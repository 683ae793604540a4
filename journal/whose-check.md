# Whose check for a rollback a write needs

A control server that kept running could miss a skip of Raft terms, and then save a write or confirm a read through a leader whose disk had gone back.
Now a write needs the check of a server that takes part in the leader's term, and a skip is measured from the last commit.
Each of three holes has a test that failed 5 runs of 5 before, and an ordinary election waits for nothing new.

[A second reader](skipped-terms.md#a-second-reader) had found them by reasoning. The tests are in `internal/store/checked_test.go` and `internal/route/lineage_test.go`.
On a running lab (`go test ./internal/enrol -run FailedDiskWaits`), the server with the failed disk confirmed a write 0.78 to 0.84 s after the rollback, in three runs. Now the hosts get their 2.5 s.

| Hole | Before | Now |
|---|---|---|
| A server's disk has failed, so it takes no part in Raft, but it forwards writes | It saved a write through a leader that had not passed its check | The leader refuses the write until it has passed |
| A server holds the term of an earlier skip, but no entry of it. The next skip ends below that term | The leader adopted its term and added one. It saw no skip, and confirmed a read of the older history | Any new term that is 1,024 or more above its last commit counts as a skip |
| An entry in the list of branches accepted every term since the entry before it | A lost change of term 3 passed for a change of term 2,000 with the same seq | An entry accepts only its own term, or those from its first to its last if it was merged |

## Options

| Option | Outcome |
|---|---|
| The leader repeats the check in every term | Not built. The check takes up to 2.5 s when a server is away, as it is after most elections |
| Only the leader's check counts | Our first plan, and not built. A restarted leader that reaches no reflector and only one of two other servers never passes. The other two would then save no write, although `available` owes it |
| A server with a failed disk forwards nothing | Not built. It closes only the first hole, and clients of that server get 503 for as long as its disk is full |
| **The check of the forwarding server counts if it has stored an entry of the leader's term. Otherwise the leader's is needed** | Chosen |

This replaces two rules. A follower no longer holds a write back until it has an entry of the new term, since the leader's check will do.
And a write that is waiting for a leader is no longer refused because terms were skipped meanwhile. The commands of the check itself, claims and new branches, are exempt. They use no seq.
In the store's test cluster we killed the leader 20 times, with the old and the new code side by side. The next write took 237 to 399 ms before, and 208 to 400 ms after.

## A wrong guess

We expected a rule at the leader to close the second hole too. It does not: the server that missed the skip can follow the older history, and then be elected, with its old check still standing.
So the skip has to be seen. Raft's term is a poor measure of it, because a server can hold any term without having agreed to anything.
A server that has *committed* an entry in the earlier skip's term needs no count, for it refuses a log that lacks the entry.

One skip may now be counted at each election until an entry is committed. Each count begins the check again, but its 2.5 s still run from the latest start of a server.

Reads need no rule at the leader. A server confirms one only after it has applied an entry of the leader's term, which a server with a failed disk never does.

## A second reading

`TestAServerPassesNoWriteToALeaderWhoseLogItRefuses` now marks the two servers that went back as unchecked, and fails without that. So it asks less than it did:
once they have passed their own check, the third server does pass writes to them. They would by then take the same writes directly, so nothing more is lost.
The test still fails, in 3 runs of 3, if the third server's check counts without an entry of the leader's term.
