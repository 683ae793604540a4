# Bug 1183: what ends while `perch libvirt` is away is never parked

State: fixed

Found by two testers (connectors-10, FIELD-10, U19), in 87a1b11d.

## How it showed

An interface was unplugged, or a transient domain ended, during a restart of the service. The VM stayed on its host, and its prefix lost flows. By reading, so did the VMs of a domain that migrated and ended while the control servers were away.

## Cause

Only the running service's memory knew of an interface that was gone. The host that a domain had left waited for the other for good.

## Fix

A VM that the metadata names and that has no device counts as unplugged. A record stays on disk until its VM has left the host. VMs that are still there 30 s after their domain has migrated away are parked.

## Test

`TestWhatEndsWhileTheServiceIsAwayIsParked` and `TestADomainThatMigratesAndEndsUnheardIsParked` in `internal/libvirt`, `TestOnlyADomainsArrivalTakesItsVMs` in `harness/traffic`, and `checks/libvirt/unplugged-interface-is-parked`.

## Cost

A move that is over 30 s late finds the VM parked, and its tracked flows gone. So does one from a transient domain whose source missed the end of the migration.
