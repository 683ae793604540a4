# Bug 1311: a gateway whose host has lost the underlay goes on announcing

State: fixed

Found by reading the documents' limits (U15).

## How it showed

The host was down, so the tenant's packets left by the other gateway. But the router still sent by both, and what it sent by this one was lost.

## Cause

The gateway had no evidence that its own host was the one that was cut off. It hears no other gateway, but neither does the survivor of a death.

## Fix

A read of a prefix lists the VMs whose hosts are down, in `host_down`. A gateway that misses another, or is alone, reads its prefix every 2 s. While it is listed there it announces nothing, and demotes nobody.
It begins again when the API says so, or when it hears a gateway whose host was not down.

## Cost

One read every 2 s for such a gateway. A tenant can see that a VM's host is down, as 409 `host_down` told it before.

## What cannot be fixed

Take a gateway that has its router, hears no other gateway, and gets no answer from the API. In one run its host has lost the underlay. In another the other gateway has died while the control servers are away.
It sees the same in both, and to withdraw in the second would end all of the tenant's incoming traffic. So it goes on announcing, but [as a last resort](1660-cut-off-gateway-with-no-api-draws-packets.md).

## Test

`TestAGatewayWhoseHostHasLostTheUnderlayAnnouncesNothing` in `harness/traffic`.
