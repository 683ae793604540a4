# Bug 1834: a domain cannot start a VM whose stop has left the history

State: open

Found by a tester, with a real libvirt.

## How it showed

One of a domain's VMs was stopped, and 132,000 changes followed. After `virsh start` the service got 409 `port_taken` again and again, and the other VM stayed parked.

## Cause

The cluster no longer knew whose port that had been.

## A fix that was undone

f9e6e877 took a ticket of this epoch as proof of whose port it was. A reader found two leaks in that, which were not run:

- A ticket has its tenant's name, and not its id. So an old guest would join a new tenant that has the name of its deleted one.
- The history also has the VM's last groups. Without it the VM would come back in those of its domain's metadata, which may be more open.

Both are worse than the refusal. A cure must remember a stopped port's tenant and groups for longer than the history.
Nothing tells the servers when a stopped VM's domain is undefined, so that is a record for every VM ever stopped. With a bound, the refusal only comes later. That was not built.

## Test

`TestOnlyALaterArrivalStartsAVMWhoseStopHasLeftTheHistory` is expected to fail, and so is `libvirt/long-stopped-vm-is-started`.
