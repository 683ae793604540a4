# Bug 1574: after a restore to level 11, a host that goes back drops allowed packets

State: fixed

Found by a tester (ops-2).

## How it showed

An upgrade was finished, the earlier backup restored, and a host taken back to 87a1b11d. In two runs its VM lost 5 and 661 packets.

## Cause

The mirror's level never fell. So the kernel kept policies with parts, which the old program cannot follow.

## Fix

The mirror follows the cluster's level both ways.

## Cost

Such a restore has each host compile its tenants' rules again.

## Test

`TestNoPolicyHasPartsWhileTheHostMayGoBack`, and `security/going-back-after-a-restore-loses-no-packet`.
