# Bug 1310: a gateway whose guest hangs keeps its share of the traffic

State: fixed

Found by reading the documents' limits (U15). Its other half is [bug 1311](1311-gateway-on-a-cut-off-host.md).

## How it showed

The router gave the gateway up, but its host was up, so the tenant's VMs went on sending half of their flows to it.

## Cause

Perch watches hosts and not guests, and only a gateway itself asked to leave.

## Fix

A member of the prefix makes a standby of another that it has heard, once that has been silent for 5 s. It does so once for each silence, and a gateway that is well puts itself back.
So a wrong guess moves flows between gateways, and loses none. To take it out would lose what the router sends by a gateway of which only the service has ended.

It covers the prefix that `--prefix` names, with two or more gateways in `via`. A standby does not relieve a silent member, as it must get no packets while that one still forwards.

## Test

`TestAGatewayThatFallsSilentIsPassedOver` in `harness/traffic` freezes the service, and then has the guest drop all packets.
