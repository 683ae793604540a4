# Bug 1671: a gateway with hundreds of prefixes that lead out takes many seconds to leave them

State: fixed

Found by a tester (conn-11), on a crowded machine.

## How it showed

With 1,000 such prefixes, a gateway that was stopped was still in 955 as it ended, and 15 of 40 flows went out. After a lost carrier it needed 32 s.

## Cause

It made one request for each prefix, each after a write to its disk.

## Fix

It sends batches of 250, each after one such write.

## Test

`TestAGatewayLeavesManyPrefixesInFewRequests` in `harness/traffic`, and `gateway/gateway-with-many-prefixes-stops-with-no-loss`.
