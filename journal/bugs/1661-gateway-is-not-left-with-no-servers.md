# Bug 1661: a gateway that loses its router is not left while the control servers are away

State: open

Found by reading the promises against each other (C15).

## How it showed

With the control server killed and one gateway's uplink down, the router used the other gateway at once. The tenant's flows still went to both.

## Cause

To leave a prefix is a write, and none is saved with no majority.

## Why it is not fixed

Two ways are left to try, and both are new mechanisms. The gateway could pass its packets to another through a tunnel, which needs a rule in their security groups and lowers the MTU.
Or it could have its host withdraw it by way of the reflectors, which need no majority.

With no API, a gateway whose host loses the underlay likewise keeps its incoming flows ([bug 1660](1660-cut-off-gateway-with-no-api-draws-packets.md)). No test shows that.

## Test

`TestAGatewayWithNoRouterIsLeftWhileTheServersAreAway` in `harness/traffic` is expected to fail.
