# Bug 1553: a gateway that has restarted does not pass over one that hangs

State: fixed

Found by a tester (conn-8).

## How it showed

One guest hung, and the other's service was restarted 2 s later. 70 s on both were in `via`, and 24 of 40 flows went out.

## Cause

A gateway judged the silence only of those that its own process had heard.

## Fix

It keeps on its disk which gateways it has heard, and whether it has demoted each for its present silence. A silence counts from when it could first have heard them.

## Cost

A gateway that has never heard the other, as on a new disk, still leaves it in: that VM may forward with no `perch gateway` at all.

## Test

`TestASilenceIsJudgedOnceAcrossRestarts` in `internal/gateway`, `TestAGatewayThatRestartsPassesOverOneThatHangs` in `harness/traffic`, and `gateway/hung-gateway-is-passed-over-after-a-restart`.
