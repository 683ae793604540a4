# Bug 1570: a lost VM comes back more open by a port that it had taken over, or by a second new group

State: partly fixed

Found by a tester (ops-5).

## How it showed

A lost VM in a closed group had the port of one of the backup's VMs. Once that one was stopped, a start with the port and no group got 200.
And a VM that had only `in from group admins` came back with `in from group guests` too, as both groups had been lost.

## Cause

The fix of [bug 1224](1224-lost-vm-comes-back-open.md) noted nothing for a port in use, and took any stop to mean that the lost VM had been back. One rule for a lost group covered any number of new groups.

## Fix

Reflectors say which ports a start has named since the backup. Those are noted even while the backup's VM has them, and its stop leaves the note in force.
Each lost group stands for at most one new group. Reflectors know no names, so which one that is cannot be checked: a VM that had only `admins` can still come back with only `guests`, if both were lost.

## Cost

A byte for each retired port in a snapshot of level 12.

## Test

`TestALostVMThatHadTakenOverAPortComesBackNoMoreOpen`, `TestALostGroupStandsForOnlyOneNewGroup`, and `security/lost-vm-comes-back-no-more-open`.
`TestALostGroupStandsForNoGroupOfAnotherName` is expected to fail.
