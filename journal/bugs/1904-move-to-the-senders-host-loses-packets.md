# Bug 1904: a VM that moves to its sender's host loses that sender's packets for a moment

State: partly fixed. A port that is not wired at once still loses them

Found by a tester, with real packets, at fed3fe0a. Earlier records had single probes that were lost in such a move.

## How it showed

Both ports were ready, and there was no fault. In three runs, 21, 24 and 15 of 30 moves lost packets, all as `no_route` at the sender's port. With the sender on a third host, 60 moves lost none.

## Cause

A route that drops lies under every port. A plan set it in place of the route to the old host, and wired the port many stages later.

## Fix

A plan that wires the port sets that route afterwards, so the old host has the packets until then.
It keeps the old order if it also changes blocks, fills a vacancy at that address, unwires it or opens the tenant. The address could then have a third answer in between, which is worse than none.

The first form of this also put off the route of a VM that had no old host, and failed `TestANewAgentPassesProbesOnAsFarAsItsKernelDoesPackets`.

## What is left

A second tester showed the same loss for a port that comes after the move, and for those past the 32 that one plan wires. 87a1b11d has both. By reading it holds too for a port that waits for its rules.

The cure to try is to keep the old route across plans, for as long as its host is up and not cut off: such a host delivers only to the VM that is leaving it.
The table's probes, and the models that tests compare kernels with, would then need that answer too.

## What it cost

A plan that wires ports goes through its steps once more.

## Test

`TestAVMThatMovesHereKeepsItsOldRouteUntilItsPortIsWired` fails without the fix. `routing/move-to-the-senders-host-loses-nothing` lost none of 8,359 packets in 30 moves.
`TestAVMThatMovesHereBeforeItsPortKeepsItsOldRoute` is expected to fail, and so is `routing/many-or-early-moves-lose-nothing`.
