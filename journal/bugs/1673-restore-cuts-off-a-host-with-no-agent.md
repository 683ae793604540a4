# Bug 1673: a restore cuts off the VMs of a host that has no ready agent

State: open

Found by a reviewer of the table of hosts' states, which had it as intended.

## How it showed

After a restore such a host is down, and no host sends to it until its agent is back. D80 and N36 promise that traffic.

## Cause

Its kernel's echo does not say which VMs it delivers to, and after a restore those may be of the lost history. So the echo does not count.

## Why the echo alone cannot do

A host has a VM when the backup is taken. In one run nothing else happens. In another, the VM is replaced by a second at its address, by way of a server and a reflector that are both lost. Then the agent ends, and the backup is restored.
Every other node knows the same in both runs, and gets the same echo. Yet the host must get that address's packets in the first, and none in the second. That settles it for a kernel of 87a1b11d.

## The attempt that failed

The agent kept 32 bits of its VMs' census in two maps of the filter, which wrote them into each echo. It emptied the maps before each change of the ports. A reflector counted an echo whose census was the intent's.
The two cases below then passed, and a host with a lost VM was still called down. But the census lay in the filter, and the ports in the program's maps:

- With those two maps loaded again from a listing of the backup's time, 40 of 40 packets passed to and from a lost VM. A saved ruleset is meant to be safe to load.
- `nft` could not load the new rule from its own listing, so `TestASavedRulesetLoadsBesideTheGuard` failed.

A leak is worse than this loss, so the attempt was given up. It would also have helped no host on which a VM had started or stopped since the backup.

## What is left to try

The eBPF program could answer for each address from its own maps. That takes a new kind of ping, and was not built.

## Test

Two cases of `TestEveryKindOfChangeInEveryStateOfAHost` are expected to fail.
