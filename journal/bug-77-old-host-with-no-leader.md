# Bug 77: if the leader is lost just after a move to a silent host, packets are delivered at the old one beyond 3 s

State: open

## How it showed

In an attempt to break the fix of [bug 105](bug-105-old-host-after-move.md). A host dies, all reflectors restart, a VM is moved to the dead host, and within a second the control majority is lost.
3 s after the move, packets were still delivered at the host that the VM had left, in 120 seeds of 120.

## Cause

A host gives up the earlier route of a pending move only when a leader's answer shows that it is not on an island. With no leader that route lasts until the new host is called down,
which takes a reflector that has just started about 4 s.

## Fix

None was tried. To give the route up on a timer alone would bring back [bug 37](bug-37-island-loses-routes.md). A reflector could vouch in the leader's place, once most hosts have answered something that it sent after the move.

## Test

`TestAMoveToASilentHostEndsDeliveryAtTheOldOneThoughTheLeaderIsLost` is expected to fail.

## Cost

None.
