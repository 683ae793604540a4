# Bug 1460: a move of a VM to its own host, just as that agent goes away, cuts it off

State: fixed

Found by reading, while [bug 1152](1152-change-of-groups-withdraws-a-route.md) was fixed.

## How it showed

A VM away from its block was moved to the host that it was on, just after that agent had been killed. It lost 1,094 of 1,690 pings, and all from a second after the move.

## Cause

The move made the route pending until its host announced it again, and senders gave up the old one.

## Fix

A sender keeps the old route for as long as every pending move is to the host that the route leads to, unless that host says that the VM has no port.

At first a reflector took such a move as announced (ccc1094e). The simulator and the search of all states refused that: a VM whose port had gone kept its route.

A host that starts, or learns of the move from a snapshot, has no old route to keep. So from level 12, helpers that keep one [vouch for it](1672-emptied-reflectors-lack-an-absent-agents-routes.md) when only that host's kernel answers, and two of them confirm it.
Those helpers have given the route up if its host has said that the VM has no port.
A tester then showed that any earlier pending route of that host kept them from vouching (`routing/move-to-own-host-after-a-start`). They now name the routes that they leave out, up to 100 spans of seqs.

## What it cost

If the VM's port had gone before, the route is confirmed all the same, and so stays as it was before the move.

## Test

`TestAVMThatIsMovedToItsOwnHostJustAsThatAgentGoesIsStillReached`, `TestAHelperVouchesForAMoveToAVMsOwnHost`, and `TestAHostThatStartsReachesAVMThatWasMovedToItsOwnHostAsThatAgentWent`, which was the expected failure.
