# Bug 47: after a release, hosts send to the VM's first host again, which drops the packets

State: open. Four fixes were tried, and each gave up the brief's aggregation

## How it showed

A VM starts on host-1, moves to host-2, and stops. Ten minutes later its marker is released, and every host sends the address's packets to host-1 again. That host drops them, so none is delivered.
But it is an older location, and the brief has no exception for a release.

## Cause

A block cannot say which of its addresses are vacant. Only a marker can, and each costs a route on every host, so markers are released.

## Fix

None is in. Never to go back, a marker that a block covers must stay until a new VM takes its address. That was built in the intent, with four ways of choosing addresses.
Each ran on the `town` of `internal/intent/bench_test.go`: 4,000 hosts, 120,000 VMs, 300 tenants with a /16 each, and 100 starts, moves and stops a second of each kind. The table has exceptions + markers on every host.

| A marker stays, and a new VM takes | After 30 minutes | After 3 hours |
|---|--:|--:|
| (as it is: released after 10 minutes) | 57,161 + 27,469 | 59,980 + 29,959 |
| a free address first, as now | 57,161 + 61,479 | 59,980 + 469,154 |
| a marker in its host's block first | 57,161 + 44,172 | 59,980 + 215,621 |
| that, or else any marker once its tenant has more markers than VMs | 57,161 + 44,172 | 84,293 + 98,314 |
| that, or else any marker once its tenant has one for every four VMs | 70,142 + 27,990 | 98,819 + 34,560 |

With CIDRs fitted to the tenants' sizes the figures were within 8%.

Every one ends with more routes on each host than there are VMs, which is what blocks are there to prevent. The last two hold the markers down by making exceptions of VMs that have never moved.
And none bounds the markers of a tenant that chooses its addresses: it could fill every host's table for good. That is worse than dropping a packet on the wrong host, so the change was taken out again.

`--release-after 0` is the second row, for a cluster whose VMs seldom stop away from home.

Left to try: one bit for each tenant and block, which closes the block while no VM of that tenant is at home in it, and stands for all its markers. It needs a new kind of route, in the kernel too.

## Test

`TestAReleaseSendsNoPacketToAHostThatTheVMHadLeft`, which is expected to fail with "after the release, packets go to host-1, which the VM had left". `checks/run known/release-is` shows it too.

## Cost

None known.

## Second reading

The attempt was read, and not repeated: its code is not in the repository. Its reasoning holds, since a table that never goes back must keep something for each such stop.
The closed block that is left to try would not cover a block in which another VM is at home, so it would only make the bug rarer.
