# Bug 2064: a gateway that goes back to 87a1b11d with no boot keeps the routes of deleted prefixes

State: fixed

Found by a tester, with a real BIRD.

## How it showed

A prefix that led out lay inside one that led in. Both gateways went back, and both prefixes were deleted. None of 40 flows to those addresses went out by the default route.

## Cause

A gateway's routes outlast its process. 87a1b11d removes none, and does not fill the table to which they throw.

## Fix

A gateway that stops, and is then in no prefix, removes all of its routes but that of the tenant's CIDR.
One that is still a prefix's last VM must keep them, as it goes on carrying packets. So the way back still ends with a boot, as the changelog says.

## Test

`TestAGatewayThatStopsKeepsThePrefixesRoutesOnlyIfItCarries` in `harness/traffic` and `gateway/gateway-that-goes-back-keeps-no-hole` fail without the fix.
