# Bug 1661: a gateway that loses its router is not left while the control servers are away

State: open

Found by reading the promises against each other (C15).

## How it showed

With the control server killed and one gateway's uplink down, the router used the other gateway at once. The tenant's flows still went to both.

## Cause

To leave a prefix is a write, and none is saved with no majority.

## What was tried

Each was set up by hand in the guests of two real gateways, with all control servers killed and one uplink down. With nothing done, 22 of 40 flows arrived.

| The gateway with no router | Flows of 40 | |
|---|--:|---|
| Sends the packets back into the tenant | 21 | Their sources are not its own |
| Takes its interface down | 21 | A port that loses its carrier keeps its route |
| Passes them to the other gateway by VXLAN | 40 | |
| The same, in groups that let gateways reach each other only at UDP 7430, as the guide asks | 16 | The groups drop the tunnel |
| The same with no groups, but both guests' filters forbid all from the tenant's interface to the uplink | 20 | None may arrive. The tunnel gets round the filter |

So a tunnel would make a leak in a gateway that filters by interface, which is worse than the loss.

## What is left to try

A relay at port 7430 that feeds its packets in at the tenant's interface would avoid both faults, and makes `perch gateway` a data plane. Or a guest could have its host withdraw it by way of the reflectors, which takes a new message from a guest to its host.
Both are new features, and neither was built. The guide of 87a1b11d says that no gateway can leave while the servers are away.

With no API, a gateway whose host loses the underlay likewise keeps its incoming flows ([bug 1660](1660-cut-off-gateway-with-no-api-draws-packets.md)). No test shows that.

## Test

`TestAGatewayWithNoRouterIsLeftWhileTheServersAreAway` in `harness/traffic` is expected to fail.
