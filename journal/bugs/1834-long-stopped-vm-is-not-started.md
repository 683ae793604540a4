# Bug 1834: a domain cannot start a VM whose stop has left the history

State: fixed

Found by a tester, with a real libvirt.

## How it showed

One of a domain's VMs was stopped, and 132,000 changes followed. After `virsh start` the service got 409 `port_taken` again and again, and the other VM stayed parked.

## Cause

The cluster no longer knew whose port that had been.

## Fix

A ticket of this epoch proves it, since a port does not pass to another tenant within an epoch.
The refusal had also kept a held-up arrival from undoing such a stop. So the stop is now given the age of the oldest change in the history, and an earlier arrival gives way.

## What it cost

An arrival that is itself held up for longer than the history lasts gives way, even if it came after the stop.

## Test

`TestOnlyALaterArrivalStartsAVMWhoseStopHasLeftTheHistory` and `libvirt/long-stopped-vm-is-started` fail without the fix.
