# Bug 2068: gateways that stand in for a plain VM send its packets back, if its prefix lies inside another VM's

State: fixed

Found by a tester, with a real BIRD.

## How it showed

A /24 led to a plain VM, with the gateways as standbys, inside the /16 of another VM. The first VM was parked, and none of 40 flows went out.

## Cause

The fix of [bug 1827](1827-way-out-inside-a-vms-prefix.md) left out every prefix with a plain VM in `via`, whoever got its packets.

## Fix

What the tenant hands to a gateway is to go out. So while any such prefix exists, one rule has all of the tenant's packets try the routers' routes first. That replaces the rule for each prefix.
And the prefix gets its route that throws while its plain VMs are parked.

## Cost

A prefix keeps its way in while a plain VM shares `via` with gateways, or is on a host that is down. So some of a router's packets for it go into the tenant and out again. With `CASE=mixed` the gateways forwarded 40 such packets 53 times.

## Test

`TestStandbyGatewaysInsideAVMsPrefixLeadOut` and `gateway/standby-gateway-inside-an-inward-prefix` fail without the fix.
