# Bug 1504: a host that is behind the backup undoes a move, a park and a stop after a restore

State: partly fixed

Found by a tester of the connectors, with a real libvirt.

## How it showed

While host-1 was cut off, one of its VMs was moved, one parked and one stopped. A backup was then taken and restored. When the cut healed, all three went back to host-1.

## Cause

A host claimed whatever it had last seen itself holding, as if its view were always newer than the backup.

## Fix

From level 12 the intent has the last seq that it kept of each earlier epoch. A host claims a VM only if the last change that it knows of is later. After a rollback that seq proves nothing, and is left out.

A tester then showed that an arrival which is held up through a stop and a restore still started the VM. A VM that is gone, though the host's last change of it was kept, now needs an admin's start.

## What is left

A snapshot of level 11 has no room for that seq, as 87a1b11d must read it. So the bug stays for a backup of that level, and after a halt. `TestAStopThatIsInABackupOfLevel11IsNotUndone` is expected to fail.
The seq could travel in the roster, and a host could show its checkpoint in place of a seq. Neither was built.

## Test

`TestAHostThatIsBehindTheBackupTakesNoVM` and `TestAStopThatIsInTheBackupIsNotUndone` fail without the fix. `checks/libvirt/restore-gives-an-old-copy-no-vm` failed twice without the fix, and passed its one run with it.

## Cost

One seq for each epoch.
