# Bug 1225: a restore gives the backup's VMs the backup's rules, so what was closed since is open

State: open. No design keeps both this and D47

Found by reading the guide to a restore (U23).

## How it showed

A group was narrowed after the backup. After the restore its VMs took the packets that the old rules allow. The same goes for a VM that had joined its first group, or left one.

## Cause

D47: a restore gives the backup's state.

## Why it is open

Take a packet that the backup's rules allow and the last rules forbid. D47 and D126 have it delivered after the restore, and this bug has it dropped. An operator who restores in order to undo a bad change of rules relies on the first.
So a fix must weaken those promises, which has not been decided.

It could be built on [bug 1224](1224-lost-vm-comes-back-open.md): the reflectors know the last rules, and the restore could give each VM only what both sets of rules allow. That was not tried.
To close every such port until an admin confirms would also drop what both allow, against N36.

## Test

The last part of `TestARestoreOpensNothingThatWasClosed`, which is expected to fail.
