# Bug 322: after a restore, a host that joined since the backup passes for the one that had its address

State: fixed

## How it showed

Found by the tester of the operator's tools. After the backup a host was removed, and its machine joined afresh. 12 s after the restore the new host was not registered and the old one was down, yet the machine's packets were delivered. That broke D48.

## Cause

Hosts know a sender by its address, and the restore registers that address again. The agent that the reflectors refuse goes on forwarding by its old table.

## Fix

When an epoch begins, an agent forgets that the hosts which are down have ever been up. With Linux it then takes nothing of their blocks until they have been up or headless again, as for [bug 234](bug-234-stopped-vm-of-a-rejoined-machine.md).
The UDP data plane takes nothing from a host of an earlier epoch until then.

## Test

`TestAHostThatJoinedSinceTheBackupDoesNotPassForTheOneAtItsAddress`, and `checks/run host-that-joined-since`.
That passed with the fix (one run). It has stand-ins: this was not run with Linux.

## Cost

A host that is down when an epoch begins is not heard until it is back, though its kernel may still send.
With Linux the machine may still send from the addresses of the VMs that the backup has on the old host away from home.
