# Bug 1505: an arrival that was held up undoes a later stop

State: fixed

Found by a tester of the connectors, with a real libvirt.

## How it showed

A domain arrived while its host's service was away or cut off, and an operator then stopped the VM. The service started it again, and in none of its groups.

## Cause

A read of a VM that is gone did not say when it went. And a start took its groups from the metadata, though the service had seen newer ones.

## Fix

A read with a ticket gives the age of the stop, and a claim gives way to that as to a park. A stopped VM comes back in the groups of its stop, if it had any and the history still has them.

The first fix took the groups that the host had last seen. A tester showed that those can be older than the stop's, and more open: `TestAStoppedVMComesBackInTheGroupsOfItsStop` fails with that fix, as did `libvirt/stopped-vm-comes-back-in-no-group-that-it-had-left`.

## Test

`TestAHeldUpArrivalUndoesNoStop` fails without the fix. `checks/libvirt/held-up-arrival-undoes-no-stop` failed twice without the fix, and passed its one run with it.

## Cost

8 bytes for each named port whose VM has stopped.
