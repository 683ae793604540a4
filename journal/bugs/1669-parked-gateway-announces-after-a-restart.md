# Bug 1669: a parked gateway with no API announces again when its service restarts

State: fixed

Found by a tester (conn-9), with a real BIRD.

## How it showed

After each restart, the router sent by the parked gateway for a few seconds.

## Cause

The first check of ARP ([bug 1554](1554-gateway-parked-with-no-api.md)) only asked, and counted as passed.

## Fix

A gateway announces only while Linux has its next hop's MAC. If that is missing, it asks and looks again after 0.2 s.

## Cost

A lone gateway's first announcement can be 0.2 s later.

## Test

`TestAGatewayThatIsParkedWithNoAPIAnnouncesNothing`, and `gateway/parked-gateway-restarts`.
