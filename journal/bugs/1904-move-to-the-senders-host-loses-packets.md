# Bug 1904: a VM that moves to its sender's host loses that sender's packets for a moment

State: fixed

Found by a tester, with real packets, at fed3fe0a. Earlier records had single probes that were lost in such a move.

## How it showed

Both ports were ready, and there was no fault. In three runs, 21, 24 and 15 of 30 moves lost packets, all as `no_route` at the sender's port. With the sender on a third host, 60 moves lost none.

## Cause

A route that drops lies under every port. A plan set it in place of the route to the old host, and wired the port many stages later.

## Fix

A plan that wires the port sets that route afterwards, so the old host has the packets until then.
It keeps the old order if it also changes blocks, fills a vacancy at that address, unwires it or opens the tenant. The address could then have a third answer in between, which is worse than none.

## What it cost

A plan that wires ports goes through its steps once more.

## Test

`TestAVMThatMovesHereKeepsItsOldRouteUntilItsPortIsWired` fails without the fix. `routing/move-to-the-senders-host-loses-nothing` lost none of 8,359 packets in 30 moves.
