# Bug 1307: a gateway that loses its router stays in every other prefix that leads out

State: fixed

Found by a tester (client-4).

## How it showed

Both gateways also served 203.0.113.0/24. One lost its uplink, and 17 of 40 flows to there went out.

## Cause

It wrote only the prefix that `--prefix` names.

## Fix

It leaves every prefix that names it, or the others take it out of those that they serve too. It notes its roles on disk first, and takes them up again when it returns.
It never leaves such a prefix empty, as it may serve that one with no router.

The cost: while it is out, it cannot see that the operator wants it out for good. Nor does it join a prefix that was made, and that it was taken out of, while it had no API.

## Test

`TestAGatewayWithNoRouterAndNoAPIIsKeptOutOfEveryWayOut` in `harness/traffic`, with real BIRD.
