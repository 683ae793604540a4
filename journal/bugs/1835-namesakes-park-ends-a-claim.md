# Bug 1835: after a restore, a redeployed domain's VM sometimes does not come back

State: fixed

Found by `libvirt/redeployed-domain-comes-back-after-a-restore`, which failed once on a crowded machine. The fix of bug 1662 caused it.

## How it showed

Of the domain's two lost VMs, the one that had a namesake in the backup stayed lost. The cause was found by reading, and then shown in a unit test.

## Cause

The service parks the backup's VM again, as its domain has ended. If that came first, the new domain's claim took it for a later park of its own VM, and gave way.

## Fix

A host's park of a namesake does not count against the claim for a lost VM.

## Test

`TestALostVMComesBackThoughItsHostHasJustParkedItsNamesake` fails without the fix.
