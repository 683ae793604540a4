# Bug 1156: after a restore, a headless host's VMs keep the groups of the lost history

State: fixed

Found by a tester (ops-2).

## How it showed

A VM had joined `admin` since the backup. 12 s after the restore a connected host still passed all its packets by a rule for `admin`.

## Cause

A headless host is brought the backup's list of its VMs only if its census differs, and that had only addresses and ports.

## Fix

The census has the groups too. If the host no longer has a VM's set, as when a group was deleted since the backup, the port is closed until the host is back: its old groups would pass what the intent forbids.

## Test

`TestACensusChangesWithAVMsGroups`, and `security/restore-gives-a-headless-hosts-vms-their-groups`.
