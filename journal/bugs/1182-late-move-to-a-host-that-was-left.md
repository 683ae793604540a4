# Bug 1182: a late move points a VM at the host that its domain has left

State: fixed

Found by a tester (connectors-7), in 87a1b11d. It is the rest of [bug 761](761-late-move-takes-a-vm.md).

## How it showed

A domain migrated to a host that had lost the control servers, and back. The first host was drained, or its service was restarting. After the heal the VM went to the second host, and stayed.

## Cause

The first host could not give the VM a new seq, or did not know that it should. The second never checked a move that it had saved late.

## Fix

A restarted service sees the arrival by its records. From level 12 a drained host takes its own token's move. A host whose domain is gone when its move has been saved parks the VM, and a claim that is still open takes it from there.

## Test

`TestALateMoveLeavesNoVMWhereItsDomainIsNot` in `internal/libvirt`, and `checks/libvirt/late-move-takes-no-vm`.

## Cost

Before `perch upgrade finish`, the drained host's guest stays cut off until the host is undrained.
