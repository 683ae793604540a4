# Bug 1663: a domain whose start nobody timed takes its VM from a later copy

State: fixed

Found by a tester (conn-1), with a real libvirt.

## How it showed

A domain started on host-1 while its agent and `perch libvirt` were away. 8 s later it was started on host-2, or its VM was moved there. When host-1's services returned, they took the VM back.

## Cause

Such an arrival gave way to any park or stop that may have come after it, but against a move it was dated as just now.

## Fix

It gives way to any change that may have come after it.

At first that was any change since the boot, and a tester showed that a domain which failed over from a dead host never got its VM (edge-1). The service now notes each second until when it has heard libvirt.

## Cost

If it really was the later one, it waits for the other host to park the VM, which takes 30 s after a migration. If that host is dead, or an operator placed the VM while the service was away, it needs `perch vm move`.

## Test

`TestAnArrivalThatNobodyTimedUndoesNoMove` in `internal/libvirt`, `TestAnArrivalThatNobodyTimedTakesAVMThatWasPlacedWhileTheServiceStillWatched`, `libvirt/untimed-arrival-takes-no-vm` and `libvirt/untimed-arrival-takes-a-dead-hosts-vm`.
