# Bug 1621: a VM with tens of thousands of flows loses some at each move

State: fixed

Found by the fixer of bug 1126, by reading, and then shown in a real kernel.

## How it showed

A port had 60,395 flows before a move, and 57,778 after it.

## Cause

A flow can be in eight slots. The new host gave each flow the first of those that was free, in another order than the old host had. So the last flows found all eight taken, and replaced others.

## Fix

A flow says which of its slots it had, in a byte that was padding, and gets the same. A host of 87a1b11d neither sets nor reads that byte, so a move from or to one is as before.

## What it cost

A lookup of each earlier slot, in case the program has picked the flow up there. That replaces a failed write and a lookup.

## Test

`TestAMoveLosesNoFlowOfAPortThatIsNearlyFull` fails without the fix.
