# Bug 2071: a parked VM that returns through a lagging server has a right that its group has just lost

State: partly fixed

Found by reading, and then shown with real packets.

## How it showed

While `db`'s agent and one control server were paused, `web` was parked and `db` lost its rule for it. `web` was moved back through that server. In one round of eight the move took 0.11 s, and a packet reached `db`.

## Cause

The server asked its own state whether the VM was parked, before it had caught up. So it took the return for a plain move, which [waits for no edit](1600-parked-vm-returns-to-old-rules.md).

## Fix

A server that does not lead takes every move of a VM in a group for a return, until it has caught up.
At first it did not look again. A tester then saw a plain move wait 1,005 ms for a stalled host, where it had taken 4.

## Cost

Through such a server, that move costs one more commit, and waits up to a second for that and for the hosts to have the last edit. The Go client prefers the leader, where nothing changes.
With 0.6 s for every sync, one of six such moves got 504, as did one of six changes of groups. That was one run of `store/slow-disks-fail-no-request` with `CASE=groups`, and its moving VM put in a group. With `CASE=follower` all 17 moves got 200.

## Test

`TestAParkedVMsReturnFollowsEarlierEditsOfRules` covers the marking. `security/return-through-a-lagging-server-meets-no-old-rules` is a race, which failed in its one run without the fix.
`api/plain-move-waits-for-no-edit` fails without the second look.

## What is left

The server still goes by its own state for whether the VM is in a group. A tester put an open VM in its first group while it was parked, and its packets passed in 6 rounds of 6. The control was not run.
`TestAServerThatIsBehindAllowsForAParkedVMsFirstGroup` is expected to fail, and so is `security/newly-grouped-return-meets-no-old-rules`. No cure has been tried.
