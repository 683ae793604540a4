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

The first form of this also put off the route of a VM that had no old host, and failed `TestANewAgentPassesProbesOnAsFarAsItsKernelDoesPackets`.

## A port that is not wired at once

A second tester showed the same loss for a port that comes after the move, and for those past the 32 that one plan wires. 87a1b11d has both.

The old route now stays across plans, for as long as the feed has the VM at that host and the host is up. That is what other hosts do, and the old host delivers for just as long.
The host has confirmed nothing of the move until then, as its cursor is before it. No route is set for this, so nothing older is uncovered, and the same plans as above keep the old order.

A port for which [the feed no longer waits](../late-ports.md) loses the packets of all hosts alike, as is meant.

## What it cost

A plan that wires ports goes through its steps once more. While the old route stays, a probe from the new host finds no VM, though packets reach it.

## Test

`TestAVMThatMovesHereKeepsItsOldRouteUntilItsPortIsWired` fails without the fix. `routing/move-to-the-senders-host-loses-nothing` lost none of 8,359 packets in 30 moves.
`TestAVMThatMovesHereBeforeItsPortKeepsItsOldRoute` was an expected failure. `TestEveryStepIsSafe` now lets such a VM keep its old answer.
In `routing/many-or-early-moves-lose-nothing`, five batches had lost 6 to 25 packets each, and four early moves 63 to 72. With the fix none lost any.
