# Bug 2072: after a restore, a domain whose migration was aborted gives way to the backup's old park

State: fixed

Found by a tester, with a real libvirt.

## How it showed

The backup had the VM parked, and its domain then started. The servers were lost, a migration was aborted, and the backup was restored. The VM stayed parked.

## Cause

By the fixes of bugs [1830](1830-aborted-migration-undoes-a-park.md) and [2062](2062-aborted-migration-undoes-a-move.md), a failed migration gave way to any operator's park or move, however old.

## Fix

One from before the restore is judged by its time, as for any arrival, unless the backup is ahead of what the host knew.

## Cost

By reading, a park is undone if it is made during the pause, a backup is taken, and that is restored before the service has dealt with the abort, provided the host had already read the park.

## Test

`TestAnAbortedMigrationGivesWayToNoParkThatItsHostHadOvertaken` and `libvirt/aborted-migration-in-the-outage-keeps-its-vm` fail without the fix.
