# Bug 1442: one stray reset in 128 shortens a connection's life

State: fixed

Found by reading the fix of bug 1125.

## How it showed

After a reset whose sequence number was 8 MiB ahead, a connection's flow had 3 minutes left in place of 5 days. A guest ignores such a reset in silence. Any later packet gives the flow its life back.

## Cause

A flow had only the high byte of each end's last acknowledgement.

## Fix

It has three bytes of each, in the same 64: a flow's stamp of its policy gave up four of its eight. A reset is believed only up to 10 KiB past that number.
That lies within a receiver's window, so a wrong one draws an acknowledgement, which undoes it.

## What it cost

- Most acknowledgements take one more lookup, for a write in place. That was not measured.
- If a true reset follows more than 10 KiB that its receiver never acknowledges, the flow is kept for 5 days.
- A receiver whose window is nearly closed still ignores in silence a reset that is believed: one random number in 400,000. Any receiver does for the up to 255 numbers just behind its acknowledgement, whose last byte is not kept. No test has these.

## Test

`TestAResetThatBothEndsIgnoreLeavesAConnectionItsLife`, a part of which was the expected failure.
