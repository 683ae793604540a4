# Bug 1804: after the restore of an older backup, that of a later one reopens closed rules

State: fixed

Found by a tester, with real packets.

## How it showed

One backup lacked a group, and a later one had it open. It was then closed. The first backup was restored, the reflectors restarted, and the second was restored. 5 of 5 packets passed, and the restore gave no warning.

## Cause

Only the reflectors' memory had the rules that the first restore took out of the intent.

## Fix

A reflector keeps those in the file `lost-groups`. A restore passes over all that is older than its backup.

## What it cost

That file, and as much memory: a copy of the groups for each restore, up to 128 MiB and the last restore's.

## Test

`TestARestoreOfALaterBackupOpensNothingOnceEveryReflectorHasRestarted` fails without the fix. The tester's script is `security/restore-of-a-later-backup-opens-nothing`.
