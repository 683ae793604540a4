# Bug 1185: after a restore, half of a redeployed domain comes back

State: fixed

Found by a tester (connectors-11), in 87a1b11d.

## How it showed

A domain had been deployed afresh since the backup, which had an earlier VM with one of its names. Only the other VM came back. If the earlier VM had the address, none did.

## Cause

The service skipped that VM and wrote the rest. A host's token cannot stop a VM.

## Fix

A domain's claims are one atomic batch, with none left out. A [ticket](1188-hosts-token-takes-any-vm.md) says that a VM had a name and an address at some seq. That proves that any VM which started before then with either had stopped. So from level 12 a start with a ticket of an earlier epoch stops those.

## Test

`TestARedeployedDomainComesBackAfterARestore` and `TestADomainsVMsComeBackAllOrNone` in `internal/libvirt`, `TestATicketStopsOnlyAVMThatItOutlived` in `internal/control/intent`, and `checks/libvirt/redeployed-domain-comes-back-after-a-restore`.

## Cost

Such a start goes through its tenant's VMs once.
