# Bug 1803: a restore puts a VM back in the only group that it left while parked

State: fixed

Found by a tester, with real packets.

## How it showed

After a backup, a parked VM left `admin`, which a rule of `db` names. The reflectors restarted with their disks. After the restore 5 of 5 of its packets reached `db`.

## Cause

Of the VMs on no host, reflectors [remembered](1225-restore-brings-back-old-rules.md) only those that were in a group.

## Fix

They remember each such VM whose tenant has groups.

## What it cost

Such a tenant's open VMs that name their ports now count among the 32,768 that are remembered.

## Test

`TestAVMThatLeavesItsLastGroupOnNoHostIsRemembered` fails without the fix. The tester's script is `security/restore-keeps-a-parked-vm-out-of-its-group`.
