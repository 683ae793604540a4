# Bug 1125: one stray reset cuts a connection's life to 3 minutes

State: fixed

Found by a tester (FIELD-8).

## How it showed

A guest ignored a RST with a wrong sequence number, and both ends went on. After 200 s of quiet, the server's segments were denied.

## Cause

A reset marked the flow as closed, and only a SYN cleared that.

## Fix

A flow keeps the high byte of each end's last acknowledgement, and a reset that is far from that is passed over. Any later packet undoes one that was believed.
If the connection has really ended, that packet draws another reset. The first fix had only the second half, which left out a connection that stays idle.

One in 128 resets with a random number is near enough to be believed, and draws no acknowledgement. To keep the whole number would take a write to the flow for each segment.

## Test

`TestAResetThatBothEndsIgnoreLeavesAConnectionItsLife`, and `checks/field/stray-reset-leaves-a-connection-its-five-days`.
