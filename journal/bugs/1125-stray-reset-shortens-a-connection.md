# Bug 1125: one stray reset cuts a connection's life to 3 minutes

State: fixed

Found by a tester (FIELD-8).

## How it showed

A guest ignored a RST with a wrong sequence number, and both ends went on. After 200 s of quiet, the server's segments were denied.

## Cause

A reset marked the flow as closed, and only a SYN cleared that.

## Fix

A reset sets a bit for each direction, and any other packet clears its own.

## Test

`TestAResetThatBothEndsIgnoreLeavesAConnectionItsLife`, and `checks/field/stray-reset-leaves-a-connection-its-five-days`.
