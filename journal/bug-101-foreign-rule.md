# Bug 101: root on a host can still route one tenant's packets to another

State: partly fixed. A foreign rule that names a tenant's table still does so until an agent deletes it

## How it showed
In mending bug 22. A rule before Perch's that leads to some other table, with a route to a VM's port there, delivered another tenant's packets to that VM.
So did a route in a tenant's table until an agent deleted it: at once if one runs, but no sooner than 250 ms after it last read the kernel.

## Cause
Only routing knows a packet's tenant. The filter checked the source at one port and the destination at the other, and nothing of the route between them.

## Fix
Perch's routes have the realm 112, and the filter drops a tenant's packet whose route has not. That needs no agent, and no foreign rule is deleted for it.

What is left takes the rights of the host's administrator, who is [trusted](../docs/threat-model.md) with every tenant: a route that is given that realm, or a rule that leads to another tenant's table while no agent runs.
To stop the second, the filter would have to carry the tenant past routing. Only the mark survives that, and a relayed packet needs 18 of its 32 bits for the first host's id, where a tenant's has 24.
For packets that are not relayed it could be done, with two more sets. That was not tried.

## Test
`TestNoRouteOfAnothersLeadsAcrossTenants`, from a port or the tunnel to a port or the tunnel. Without the filter's line all eight cases failed, as in "another tenant got 1 packets, not 0".
`TestWithNoAgentNoRuleOfAnothersLeadsAcrossTenants` is expected to fail.

The first attempt cut off a VM whose address is a broadcast to its host, and `TestAnAddressThatTheHostAlsoHas` caught it: once any route has a realm, Linux looks for the way back, also for ARP. One more rule mends that.
`TestStaleRoutesMakeNoLoop` failed too, as it makes its stale routes by hand. They now have the realm, and it requires what it did.

## Cost
One more route lookup for each packet that the host forwards or takes by a route that is not cached; not measured. No program on the host can send from 169.254.0.1.
At the first start of this version, a host's VMs pass nothing until its agent has caught up and has set every route again.
On a kernel without `CONFIG_IP_ROUTE_CLASSID` the bug stays as it was, and the agent logs that. No such kernel was at hand.
