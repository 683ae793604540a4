# Bug 1305: a prefix that covers the API's address cuts all gateways from the API for good

State: fixed

Found by a tester (connectors-5).

## How it showed

The gateways reached the API by their router's default route. The tenant set 172.16.0.0/12 and deleted it. 70 s later both still announced it.

## Cause

The machine's own packets used the tenant's routes, and only the API could have taken that route out.

## Fix

The connections to the API have a mark, by `api.Config.Control`. Rules send those by table 114, which BIRD fills with all routes but the tenant's. Other packets of the machine's, such as its ICMP errors, still need the tenant's routes.
It costs a second copy of the routers' routes, in BIRD and in Linux. A nameserver's address can still be covered, but the client keeps the addresses that it has found.

## Test

`TestAPrefixCutsNoGatewayFromTheAPI` in `harness/traffic`, with real BIRD.
