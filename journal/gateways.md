# Gateways

A tenant needs a way out that survives the loss of a router, with standard BGP kept off the hosts.
Each gateway VM runs a stock BIRD and `perch gateway`, which gives BIRD the tenant's routes and keeps the VM in the default route by compare-and-set.
With its router silent and its way to the API cut, a gateway was out of the prefix 68 ms after BIRD had given the router up, in the one run whose logs were read.

| Question | Choice | Not built |
|---|---|---|
| Who owns BIRD | The operator. Perch writes one included file, [which never changes](bugs/1302-gateway-overrides-birds-operator.md), so passwords, filters and more routers need no flag | Running BIRD as a child, with a generated configuration. FRR |
| Two writers of one prefix | `If-Match` on its seq. The operator makes the prefix, as a creation cannot be made conditional | Each writes the whole list and corrects it later, which for a while puts back a gateway that has left |
| A gateway that lost the API with its router | It asks the others to take it out | The others take out one that is silent. That would also catch a hung guest, but two that cannot hear each other would remove each other for ever. One that falls silent is [made a standby, once](bugs/1310-hung-gateway-keeps-its-share.md) |
| The guest's own default route, which leads into Perch | Forwarded packets use only BIRD's table. That also keeps tenants out of the management network | Asking the operator to delete it |

A gateway announces only while it is in the prefix, since Perch drops what any other VM sends from outside.

## A stop lost packets

The first version withdrew its routes, waited a second, and left the prefix. `TestTwoTenantsWithTheSameAddressesLeaveByTheirOwnGateways` passed twice, and then lost 3 of 1,806 pings on a busy machine.
The gateway's own host had heard of the change first. The slot's new member was on the sender's host, and a packet is never relayed back.
A gateway now becomes a standby first, and waits for that to converge: a host gives what arrives to a VM of its own, even a standby. The test is unchanged.

The test's kernel has no VRFs, so its router keeps tenants apart by tables and rules.
