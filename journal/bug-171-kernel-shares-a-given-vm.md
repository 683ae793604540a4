# Bug 171: with Linux, a headless host's own VMs start to reach a VM that its helpers bring it

State: open. It is the price of the fix of bug 39

Found by a developer, by reading or reasoning.

## How it showed

By reasoning, as [bug 39](bug-39-host-loses-its-reflectors.md) was mended. A VM is placed on a host just as that loses its reflectors, and other hosts bring it the assignment.
From then on the host's other VMs reach the new one at its port, and no longer send its packets to where it was. `static` says that a host with no sound reflector forwards as it last did.
Since the fix of [bug 233](bug-233-headless-host-in-a-new-epoch.md) they likewise stop reaching a VM on that host that a restore or an override has lost.

## Cause

The kernel has one table for a tenant, for packets from the tunnel and from the host's own VMs alike. A stand-in keeps the two apart.

## Fix

None. The packets go to the VM's current host, as the brief wants, and no choice goes back. To leave the VM unwired would keep `static`, and have no host reach it until the cut heals, which is worse.
A second table in the kernel, for packets from the tunnel alone, would keep both. It was not built: all that it would do is send these packets to a host that the VM has left.

## Test

`TestAKernelForwardsAsBeforeWhenItsHostIsGivenAVM` is expected to fail, with "the host's own packets went from forwarded to delivered".

## Cost

None.
