# Bug 101: root on a host can still route one tenant's packets to another

State: open

## How it showed
In mending bug 22. A rule before Perch's that leads to some other table, with a route to a VM's port there, delivers another tenant's packets to that VM.
So does a route in a tenant's table until an agent deletes it: at once if one runs, but no sooner than 250 ms after it last read the kernel.

## Cause
Only routing knows a packet's tenant. The filter checks the source at one port and the destination at the other, and not that the two belong together.

## Fix
None yet. The agent must not delete a rule that names nothing of Perch's. The filter could carry the tenant past routing, but only the mark survives that, and on a relayed packet it holds the first host's id.
It takes the rights of the host's administrator, who is [trusted](../docs/threat-model.md) with every tenant.

## Test
`TestNoRuleOrRouteOfAnothersLeadsAcrossTenants` is expected to fail: "a packet crossed tenants".

## Cost
None known.
