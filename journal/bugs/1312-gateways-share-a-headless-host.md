# Bug 1312: a gateway that shares a headless host with another cannot leave

State: open

Found by a tester (client-12).

## How it shows

Both gateways are on one host, whose agent is away, and one loses its uplink. Its write gets 409 `host_down` until the agent returns, and 16 to 19 of 40 flows go out.

## Why it is open

The refusal is right: that host's kernel would go on choosing between the two ([bug 781](781-prefix-changes-behind-a-headless-host.md)). To take both out leaves the tenant no way out.
Nor can one gateway hand the other a packet as it is, since Perch routes by the destination alone. It would take a tunnel between the two, which has not been tried.

## Test

`TestAGatewayThatSharesAHeadlessHostLeaves` in `harness/traffic` is expected to fail.
