# Bug 1303: a gateway whose only route is unreachable joins the prefix

State: fixed

Found by a tester (FIELD-4).

## How it showed

A second gateway had the router's own AS. It joined with `unreachable default` in its table, and about half of 40 flows went out.

## Cause

It went by BIRD's count of imported routes, which has those whose next hop is not resolved. And the shipped `bird.conf` resolved none for iBGP.

## Fix

It asks BIRD for a unicast route from an established session, and stops reading at the first. The shipped template has `direct`.

## Test

`TestAGatewayLeavesBIRDToItsOperator` in `harness/traffic`, with real BIRD.
