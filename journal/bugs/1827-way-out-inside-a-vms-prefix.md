# Bug 1827: a prefix that leads out loses its packets if it lies inside a plain VM's prefix

State: fixed

Found by a tester, with a real BIRD.

## How it showed

203.0.0.0/16 led to a VM, and 203.0.113.0/24 to the gateways. None of 40 flows went out by the latter.

## Cause

A gateway's route for the shorter prefix beat its router's default route, so it sent the packets back into the tenant.

## Fix

The longer prefix gets a route that throws, and a rule by which packets from the tenant use the routers' routes.
To split the shorter route around it was not built. The router has that whole prefix from the gateways, so its own packets for the hole would circle.

A prefix whose packets go to a plain VM gets none, even if it names a gateway too. The first form of the fix gave it one, and a tester saw 0 of 40 flows reach that VM.

## What it cost

One routing rule, which since [bug 2068](2068-standby-gateways-send-packets-back.md) serves all such prefixes.

## Test

`TestAWayOutInsideAVMsPrefixLeadsOut` and `gateway/exit-inside-an-inward-prefix` fail without the fix.
`TestAPlainVMsPrefixGetsNoHoleForItsStandbyGateway` and `gateway/inward-prefix-with-a-gateway-standby` fail with its first form.
