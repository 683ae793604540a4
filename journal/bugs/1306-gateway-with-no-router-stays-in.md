# Bug 1306: a gateway with no router and no API is not taken out, or only once

State: fixed

Found by testers (connectors-6, client-6, client-11).

## How it showed

It stayed in, and about half of 40 outgoing flows were lost: if the operator set the prefix again, if its service had just started, or if the other gateway had been out when it started.

## Cause

It asked to leave only while it believed itself listed, and only those that this process had seen in the prefix.

## Fix

Each gateway tells the others once a second whether it can carry packets. It also tells any that has just spoken to it, though it does not know that one. It keeps their addresses on disk.
It costs a read of the prefix each second, by each other gateway, while one is out.

## Test

`TestAGatewayWithNoRouterAndNoAPIIsKeptOutOfEveryWayOut` and `TestAGatewayIsTakenOutByOneThatItHasNeverHeardOf` in `harness/traffic`, with real BIRD.
