# Bug 77: if the leader is lost just after a move to a silent host, packets are delivered at the old one beyond 3 s

State: open

## How it showed

In an attempt to break the fix of [bug 105](bug-105-old-host-after-move.md). A host dies, all reflectors restart, a VM is moved to the dead host, and within a second the control majority is lost.
3 s after the move, packets were still delivered at the host that the VM had left, in 120 seeds of 120.

The audit's `small-tangle-17099` (seed 17096) still shows it too, after the fixes of bugs 75 and 105: 34 probes, up to 3.35 s after the move. No reflector restarted there, and two control servers were in touch.
But the third was cut off, one reflector was frozen, and another was killed 1.1 to 1.5 s after the moves, so writes were refused. We take it that no leader's answer came then either, and have not verified that.

## Cause

A host gives up the earlier route of a pending move only when a leader's answer shows that it is not on an island. With no leader that route lasts until the new host is called down,
which takes a reflector that has just started about 4 s.

## Fix

None was tried. To give the route up on a timer alone would bring back [bug 37](bug-37-island-loses-routes.md). A reflector could vouch in the leader's place, once most hosts have answered something that it sent after the move.

## Test

`TestAMoveToASilentHostEndsDeliveryAtTheOldOneThoughTheLeaderIsLost` is expected to fail.

## Cost

None.
