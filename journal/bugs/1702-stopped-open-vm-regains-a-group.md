# Bug 1702: a VM that was stopped in no group comes back in the groups of its domain's metadata

State: fixed

Found by a tester who tried to break the fix of bug 1505.

## How it showed

An operator took a VM out of `admin`, its only group, and stopped it. When its domain started, it was in `admin` again, and another VM's rule `from group admin` let it in.

## Cause

An empty `last_groups` meant both "none" and "not known".

## Fix

A placement says `last_open` if the history has the stop and the VM was in no group.

## Test

`TestAVMThatWasStoppedInNoGroupComesBackInNone`, and `libvirt/stopped-vm-comes-back-in-no-group`.

## Cost

None.
