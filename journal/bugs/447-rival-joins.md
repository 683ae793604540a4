# Bug 447: a join that loses to a rival has spent its invitation

State: partly fixed. It is left only below level 12, whose rules are frozen

## How it showed

Found by the tester of the operator's tools. Two reflectors joined at one address at once. One got 409, and its invitation no longer worked on another machine. That breaks D1 and D41.

## Cause

A join is checked, then spends its invitation, and then changes the roster. Both passed the check before either had changed the roster. [Bug 352](352-refused-join-spends-its-invitation.md) had left that case.

## Fix

On each control server, members now join one at a time.

Rivals that go to two servers can still both pass the check. From level 12, the loser's server then withdraws the join, which frees the invitation and the name, before it answers 409. If it cannot, it answers 504.
A join that has been repeated is not withdrawn, since the roster may have taken the repeat. The same directory can still join with another `--address`.
Below level 12 nothing can give an invitation back: a server of 87a1b11d may apply the same log, and has no such command. To have the leader take all joins in turn was not tried.

## Test

`TestAJoinThatLosesToARivalSpendsNothing`, and `checks/run refused-rival-join`. Both failed without the fix. `TestAJoinThatLosesToARivalOnAnotherServerSpendsNothing` got 403 without the withdrawal, and is expected to at level 11.
`TestAJoinIsWithdrawnOnlyIfItWasNotRepeated` holds an invitation to one node.

## Cost

A member's join can wait for another's, and gets 429 after 4 s. Hosts do not wait. A join has one more field at level 12, and the state has one more key for each member that repeated its join.

## Second reading

The turns made no join fail. Five reflectors joined at once in each of six runs, and all 30 succeeded: in 0.3 s on a sound cluster, in 3.8 s with every host and reflector dead, and in up to 10.0 s with slow syncs.
The tester's script passed in one run. Rivals on two servers were not tried.
