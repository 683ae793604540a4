# Bug 1821: a domain cannot start a VM that was stopped after a restore

State: fixed

Found by following a lead, and shown in a unit test with the real intent.

## How it showed

`perch libvirt` was away during a restore, after which a VM was stopped. When its domain started again, the service refused to start the VM, and so left the domain's other VM parked.

## Cause

It used the groups of the stop only if its ticket or its records were of the present epoch. Otherwise it took the VM for a lost one, whose groups it did not know.

## Fix

The history has only stops of the present epoch, so their groups always count.

## Test

`TestAVMThatIsStoppedAfterARestoreComesBackInTheGroupsOfItsStop` fails without the fix.
