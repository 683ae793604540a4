# Bug 1131: a UDP flow whose rule has gone cannot be opened from its other end at once

State: open

Found by the author of the fix of [bug 1121](1121-udp-flow-outlives-its-rule.md), whose price it is.

## How it showed

A VM's `in` becomes `out`, and it sends to a former client, with the ports of their old flow. The answers are denied until that flow has ended, in about 3 minutes.

## Cause

The VM's datagram is a new request, whose answers are allowed, or a late answer, after which the client's requests are forbidden. Nothing in the packets tells which, so Perch drops.

## What was tried

To let the datagram take the flow over is bug 1121. A shorter wait would bring that back for a server that answers slowly, or streams.

## Test

`TestAFormerServerCanOpenTheSameUDPFlowAtOnce` is expected to fail.
