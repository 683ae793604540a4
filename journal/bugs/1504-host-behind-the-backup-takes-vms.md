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

After an override at level 11, each server that has applied it keeps the seq in its memory, and finds it again when it replays its log.

## What is left

A server that has started from a snapshot since such an override, or that ran 87a1b11d then. `TestAServerThatStartsFromASnapshotKnowsWhatAnOverrideAtLevel11Kept` is expected to fail.

Such a server cannot know. Let a VM be parked, put back on a host, and parked again once that host is cut off. In one run the override keeps all three changes, and in another only the first.
The host knows the same in both. So does the server, which has a parked VM with a new seq, and no history. Yet the VM must stay parked in the first run, and come back in the second.

To have an override add a restore's marker was tried. It changes the snapshots of a released level, so `TestTheRulesOfLevel11AreFrozen` failed. A file beside the snapshots would help a server that restarts, though none that is sent a snapshot. It was not built.

## Test

`TestAHostThatIsBehindTheBackupTakesNoVM`, `TestAStopThatIsInTheBackupIsNotUndone` and `TestAStopBeforeAnOverrideAtLevel11IsNotUndone` fail without the fix. `documents/override-at-level-11-tells-what-it-kept` has real servers. `checks/libvirt/restore-gives-an-old-copy-no-vm` failed twice without the fix, and passed its one run with it.

## Cost

One seq for each epoch.
