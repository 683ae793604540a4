# Bug 1554: a gateway that is parked while it has no API goes on announcing

State: fixed

Found by a tester, as a lead.

## How it showed

The router still sent by the parked gateway, and 29 of 40 flows came in.

## Cause

Only the API told a gateway of a park or a stop.

## Fix

A host answers ARP and neighbour discovery only on the port of a VM that it has. A gateway that misses another, or is alone, has Linux confirm its next hop's MAC each second, and announces nothing while that fails.
The script saw the routes withdrawn 7 s after the park.

## Cost

One such request a second from that gateway. A guest with a permanent entry for its next hop learns nothing by it.

## Test

`TestAGatewayThatIsParkedWithNoAPIAnnouncesNothing` in `harness/traffic`, and `gateway/gateway-parked-with-no-api-announces-nothing`.
