# Bug 1181: `perch libvirt` undoes a confirmed park

State: fixed

Found by a tester (connectors-2), in 87a1b11d.

## How it showed

An operator parked a guest that hung. `virsh dump`, `virsh suspend` or a restart of the service brought it back, and half of its prefix's flows were lost. A stop was undone in the same way.

## Cause

That of [bug 1180](1180-old-copy-takes-the-vms.md).

## Fix

Only an arrival takes or starts a VM, and one that was held up gives way to a later park.

## Test

`TestAnOperatorsParkOrStopStays` and `TestAMoveThatWasHeldUpUndoesNoPark` in `internal/libvirt`, `TestOnlyADomainsArrivalTakesItsVMs` and `TestAStartThatTheServiceMissedUndoesNoLaterPark` in `harness/traffic`, and `checks/libvirt/parked-guest-stays-parked`.
