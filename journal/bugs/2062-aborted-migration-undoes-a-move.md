# Bug 2062: an aborted migration undoes a move

State: fixed

Found by reading, and then shown with a real libvirt.

## How it showed

A VM was moved to another host while its domain was paused for a migration. The migration was aborted, and the VM was back on host-1.

## Cause

A failed migration counts as an arrival. The fix of [bug 1830](1830-aborted-migration-undoes-a-park.md) had that give way only to a park or a stop.

## Fix

It gives way to an operator's move too. It still takes the VM back from a host that has taken it by itself.

## Cost

An operator who moves a VM by hand ahead of its migration must move it back if that fails. The host that it was to go to parks it, as its domain is off there.

## Test

`TestAnAbortedMigrationUndoesNoMove` fails without the fix, and so does `libvirt/aborted-migration-undoes-no-park` with `OP=move`.
