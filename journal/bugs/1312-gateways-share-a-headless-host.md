# Bug 1312: a gateway that shares a headless host with another cannot leave

State: fixed

Found by a tester (client-12).

## How it showed

Both gateways were on one host, whose agent was away, and one lost its uplink. Its write got 409 `host_down` until the agent returned, and 16 to 19 of 40 flows went out.

## Cause

That host's kernel would have gone on choosing between the two ([bug 781](781-prefix-changes-behind-a-headless-host.md)).

## Fix

Senders now tell such a host which VM they chose. So from level 12, when all of them do, a put with `despite_headless` may give the packets to fewer of the VMs that the prefix had there. A gateway sends that after a 409.
At first every put could. That broke N76, which promises the refusal: the headless host's own VMs still send to the VM that was taken out.

## Test

`TestAGatewayThatSharesAHeadlessHostLeaves` in `harness/traffic`, and `gateway/gateway-on-a-headless-host-leaves`.
