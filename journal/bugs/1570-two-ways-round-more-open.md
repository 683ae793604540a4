# Bug 1570: a lost VM comes back more open by a port that it had taken over, or by a second new group

State: fixed

Found by a tester (ops-5).

## How it showed

A lost VM in a closed group had the port of one of the backup's VMs. Once that one was stopped, a start with the port and no group got 200.
And a VM that had only `in from group admins` came back with `in from group guests` too, as both groups had been lost.

## Cause

The fix of [bug 1224](1224-lost-vm-comes-back-open.md) noted nothing for a port in use, and took any stop to mean that the lost VM had been back. One rule for a lost group covered any number of new groups.

## Fix

Reflectors say which ports a start has named since the backup. Those are noted even while the backup's VM has them, and its stop leaves the note in force.
They remember that for a parked VM too, and across a restart. Where nobody knows, the stop of a VM that was in a group does not count as the lost one's return (ops-5 of a later tester).

From level 12 a group's body has a digest of its name, and a lost group stands only for the new group of that name. The first fix matched lost groups to new ones one to one, which still let `guests` stand for `admins`.

## Cost

A byte for each retired port in a snapshot of level 12, and eight for each group on every host. A group must be made again under its old name.

## Test

`TestALostVMThatHadTakenOverAPortComesBackNoMoreOpen`, `TestALostGroupStandsForOnlyOneNewGroup`, `TestALostGroupStandsForNoGroupOfAnotherName`, `TestAPortThatNoReflectorKnewComesBackInAGroup` and `TestARestoreOpensNothingOnceEveryReflectorHasRestarted`.
`security/lost-vm-comes-back-no-more-open` and `security/parked-lost-vm-comes-back-no-more-open`.
