# Bug 1504: a host that is behind the backup undoes a move, a park and a stop after a restore

State: fixed

Found by a tester of the connectors, with a real libvirt.

## How it showed

While host-1 was cut off, one of its VMs was moved, one parked and one stopped. A backup was then taken and restored. When the cut healed, all three went back to host-1.

## Cause

A host claimed whatever it had last seen itself holding, as if its view were always newer than the backup.

## Fix

From level 12 the intent has the last seq that it kept of each earlier epoch. A host claims a VM only if the last change that it knows of is later. After a rollback that seq proves nothing, and is left out.

A stop has no date after a restore. So an arrival that is held up through both a stop and a restore still starts the VM.

## Test

`TestAHostThatIsBehindTheBackupTakesNoVM` and `TestAStopThatIsInTheBackupIsNotUndone` fail without the fix. `checks/libvirt/restore-gives-an-old-copy-no-vm` failed twice without the fix, and passed its one run with it.

## Cost

One seq for each epoch.
