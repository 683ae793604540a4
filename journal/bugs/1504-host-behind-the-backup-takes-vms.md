# Bug 1504: a host that is behind the backup undoes a move, a park and a stop after a restore

State: partly fixed

Found by a tester of the connectors, with a real libvirt.

## How it showed

While host-1 was cut off, one of its VMs was moved, one parked and one stopped. A backup was then taken and restored. When the cut healed, all three went back to host-1.

## Cause

A host claimed whatever it had last seen itself holding, as if its view were always newer than the backup.

## Fix

From level 12 the intent has the last seq that it kept of each earlier epoch. A host claims a VM only if the last change that it knows of is later. After a rollback it is the seq at which the servers began a branch that the lost history lacks.

A tester then showed that an arrival which is held up through a stop and a restore still started the VM. A VM that is gone, though the host's last change of it was kept, now needs an admin's start.

A snapshot of level 11 has no field for that seq, so a restore puts it in the list of branches, where 87a1b11d carries it along. That level has no times either. So an arrival that was held up through such a restore gives way if the VM has left the host.

## What is left

An override at level 11. Every server applies that for itself, and one of 87a1b11d would keep no seq, so their states would differ. The seq could travel in the roster, or a host could show its checkpoint. Neither was built. `TestAStopBeforeAnOverrideAtLevel11IsNotUndone` is expected to fail.

## Test

`TestAHostThatIsBehindTheBackupTakesNoVM` and `TestAStopThatIsInTheBackupIsNotUndone` fail without the fix. `checks/libvirt/restore-gives-an-old-copy-no-vm` failed twice without the fix, and passed its one run with it.

## Cost

One seq for each epoch.
