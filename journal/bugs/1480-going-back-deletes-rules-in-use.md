# Bug 1480: on a host that goes back to 87a1b11d, VMs in groups lose all packets for seconds

State: partly fixed

Found by reasoning about the versions of rules, which caused it, and then shown with real packets.

## How it showed

A host had 12 VMs in a group and 400 spare ports. It went back to an agent of 87a1b11d whose `bpf` calls strace delayed by 0.5 ms each. Eleven of the VMs got nothing for 1.2 to 10 s.
With 2,000 spare ports and no delay, one run lost nothing.

## Cause

That agent replaces ports' programs for 250 ms of each second. Its first plan deletes every version of the sets but zero, and the ports that it had not reached still read those.

## Fix

If a port's whole version has gone, the program reads version zero, which that agent keeps up.

## What it cost

Up to two lookups for a packet that would have been dropped.

That agent deletes a version's sets one by one, and a packet that comes meanwhile is still dropped: the slowed run lost 9 pings in all, within one millisecond.
By reasoning, a port that it has yet to reach also does not follow its own VM's stop or change of groups. [The guide](../../docs/upgrading.md#go-back) says so.

## Test

`TestAPortKeepsItsRulesWhileItsHostGoesBack`, which also has the expected failure.
