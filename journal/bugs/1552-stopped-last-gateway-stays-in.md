# Bug 1552: a gateway that is stopped as the last VM of a second prefix stays in it

State: fixed

Found by a tester (conn-7).

## How it showed

Both gateways lost the router, and the later one was shut down. 70 s after the other was back, the second prefix was via both, and 24 of 40 flows went out.

## Cause

Such a prefix keeps its last VM. The other gateway forgot the request to leave as soon as the asker was out of the first prefix.

## Fix

No request is needed: a gateway that is out of the first prefix, and has been silent for 5 s, is taken out of the others. It is [told so](1551-crashed-gateway-undoes-a-write.md) when it returns.

## Cost

If the other gateway returns within 5 s of the stop, flows are lost for the rest of that time.

## Test

`TestAGatewayThatEndsAsAPrefixsLastIsTakenOutLater` in `harness/traffic`, and `gateway/stopped-last-gateway-leaves-a-second-prefix`.
