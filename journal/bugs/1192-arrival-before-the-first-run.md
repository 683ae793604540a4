# Bug 1192: a domain that arrives before `perch libvirt` first keeps records is cut off

State: fixed

Found by a tester (break2-2), in the fix of [bug 1180](1180-old-copy-takes-the-vms.md). It was never released.

## How it showed

A domain migrated to a host whose service was stopped for the upgrade, from one whose service was old or dead. The new service never took its VM.

## Cause

With no records, it took any other host's claim for a later one, and waited for that host to park the VM.

## Fix

At its first run it waits for the agent's file, which dates the arrival. It gives way with no date only if the domain was there before the agent started. With an agent that writes no such file it takes the VM, unless an operator has parked it.

## Test

`TestADomainThatArrivesBeforeTheServicesFirstRunIsTaken` in `internal/libvirt`. The script is `checks/libvirt/domain-arrives-while-the-service-is-upgraded`.

## Cost

The first run begins 1.5 s later. A domain that arrives while the old service is stopped, and before the agent is upgraded, still waits for its source.
