# Bug 2063: a router's default route cuts a gateway from an API that only its own default route reaches

State: fixed

Found by reading, and then shown with a real BIRD.

## How it showed

The gateways reached the API by a management network's default route. After a restart of their services neither joined the prefix again, and none of 40 flows passed.

## Cause

The machine's own packets prefer a router's default route, as a guest's usually leads back into Perch. 87a1b11d has the same rules.

## Fix

Either route may be the one to the API, so the dials of each server take turns. Every second one has the mark 113 and uses the main table, unless that leads into Perch or nowhere.
So a gateway with no such default route dials as before.

## Cost

With two default routes of which one leads to the API, every second dial fails, which takes up to 2 s. The machine's other packets, such as those to a nameserver, still prefer the router.
A strict `rp_filter` on the management interface was not tried. A route for the servers' addresses avoids all three.

## Test

`TestAGatewayReachesTheAPIByItsOwnDefaultRoute` in `harness/traffic` and `gateway/gateway-reaches-the-api-by-its-own-default-route` fail without the fix.
