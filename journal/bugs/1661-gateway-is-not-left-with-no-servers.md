# Bug 1661: a gateway that loses its router is not left while the control servers are away

State: open

Found by reading the promises against each other (C15).

## How it showed

With the control server killed and one gateway's uplink down, the router used the other gateway at once. The tenant's flows still went to both.

## Cause

To leave a prefix is a write, and none is saved with no majority.

## Why it is not fixed

Hosts cannot pass the gateway over: with no majority, `static` has them forward as before, and the gateway's host and port are sound.
Only the gateway could help, by passing its packets to another through a tunnel of their own. That needs a rule in their security groups and lowers the MTU. It was not built.

## Test

`TestAGatewayWithNoRouterIsLeftWhileTheServersAreAway` in `harness/traffic` is expected to fail.
