# Bug 1832: a gateway with an empty disk announces the prefix of one that has ended

State: cannot be fixed

Found by a tester, with a real BIRD.

## How it showed

One gateway alone served a second prefix, and its service was stopped. Another started with an empty disk, and announced that prefix to the router, as 87a1b11d always does.

## Cause

A gateway knows another by the first exit, by its messages, or by its own disk.

## Fix

There is none. In another run that VM has never been a gateway, and serves the prefix itself, so it must be announced. The new gateway reads the same prefixes and VMs in both runs, and hears nothing from that VM.
Only the history differs, which a restore empties and other changes push out.

## Test

`TestANewGatewayKnowsOneThatHasEnded` is expected to fail, and so is `gateway/gateway-returns-to-a-second-prefix` with `CASE=new`.
