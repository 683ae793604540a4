# Bug 1830: an aborted migration undoes a park or a stop

State: fixed

Found by a tester, with a real libvirt.

## How it showed

A VM was parked while its domain was paused for a migration. The migration was aborted, and the VM came back.

## Cause

A failed migration counted as a new arrival, so that the VM is taken back from the other host.

## Fix

Such an arrival gives way to any operator's park or stop.

## Test

`TestAnAbortedMigrationUndoesNoParkOrStop` and `libvirt/aborted-migration-undoes-no-park` fail without the fix.
