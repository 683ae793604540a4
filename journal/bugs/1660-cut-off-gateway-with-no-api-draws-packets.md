# Bug 1660: a gateway that has lost both the underlay and the API draws packets

State: fixed

Found by reading: [bug 1311](1311-gateway-on-a-cut-off-host.md) left it.

## How it showed

The router went on sending by both gateways, and what it sent by the one on the cut-off host was lost.

## Cause

Such a gateway cannot tell its own cut from the death of the others while the control servers are away. To withdraw would end all traffic in the second case, so it went on announcing.

## Fix

The router can tell the two apart, as it has the others' routes only in the first. So the gateway announces with the BGP origin `INCOMPLETE`, which loses to any other gateway's `IGP`.
A MED would not do: BIRD sends one to another AS only if the operator's export filter sets it.

## Cost

If the gateways cannot hear each other and only some have the API, all incoming packets use those. If none has it, all are last resorts alike, and the cut-off one still gets its share.

## Test

`TestAGatewayThatMayBeCutOffIsALastResort` in `harness/traffic`.
