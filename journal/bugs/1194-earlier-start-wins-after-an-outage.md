# Bug 1194: of two starts during an outage, the one that is saved first keeps the VMs

State: fixed

Found by a tester (break2-5), in the fix of [bug 1180](1180-old-copy-takes-the-vms.md).

## How it showed

While the control servers were down, a domain started on one host and then on another. The first host's move was saved first, and the second gave way to it.

## Cause

A claim was dated by when it was saved, and not by its arrival.

## Fix

A host's move says for how long it was held up, and from level 12 its age counts from the arrival.

## Test

`TestOfTwoStartsThatWereHeldUpTheLaterWins` in `internal/libvirt`, and `TestAHostsMoveCountsFromItsGuestsArrival` in `internal/control`. The script is `checks/libvirt/later-start-wins-after-an-outage`.
