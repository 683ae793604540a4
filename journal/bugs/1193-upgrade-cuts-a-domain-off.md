# Bug 1193: the upgrade cuts off a domain that has no ticket

State: fixed

Found by a tester (break2-3), in the fix of [bug 1188](1188-hosts-token-takes-any-vm.md). It was never released.

## How it showed

A domain was off by `virsh managedsave` through the upgrade. It started with the saved image's metadata, which had no ticket, and got 403. So did any domain whose renewal was missed, at its next migration.

## Cause

From level 12 every VM needed a ticket, though no domain of 87a1b11d has one.

## Fix

In a cluster that had hosts' tokens, a VM from before level 12 keeps the old rule until a move shows its ticket. The service makes such a move once it finds that the VM is open, and that its running domain has a ticket.

## Test

`TestADomainFromBeforeTheUpgradeNeedsNoTicketUntilItHasOne` in `internal/libvirt`, and `TestOnlyAVMFromBeforeLevel12IsOpenToHosts` in `internal/control/intent`. The script is `checks/libvirt/saved-domain-outlasts-the-upgrade`.

## Cost

In such a cluster, any host's token can take an old VM until its domain's metadata is renewed. One that libvirt does not run stays so until it is stopped.
