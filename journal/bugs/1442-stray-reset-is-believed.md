# Bug 1442: one stray reset in 128 shortens a connection's life

State: open

Found by reading the fix of bug 1125.

## How it showed

After a reset whose sequence number was 8 MiB ahead, a connection's flow had 3 minutes left in place of 5 days. A guest ignores such a reset in silence. Any later packet gives the flow its life back.

## Cause

A flow has only the high byte of each end's last acknowledgement.

## Why it is open

An exact check needs the whole number and the window, and so a write for each packet and a larger flow. That would be a new map, which a host of 87a1b11d cannot share. To believe no reset would keep every reset connection for 5 days, and crowd live flows out. Neither was built.

## Test

A part of `TestAResetThatBothEndsIgnoreLeavesAConnectionItsLife` is expected to fail.
