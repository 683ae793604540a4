# Bug 1154: after a restore, a headless host keeps the prefixes of the lost history

State: fixed

Found by two testers (routing-2, operator-1).

## How it showed

Two prefixes had got other members since the backup. 15 s after the restore, the headless host gave one's packets to a VM that was no member, and dropped the other's.

## Cause

The hosts that ping a headless host tell it which prefixes lead to it, but said nothing to one whose table was of an earlier epoch.

## Fix

They tell any host that they send packets to. It is called headless in the new epoch only once it has let go of the lost VMs.
Their word still lets no VM send from a prefix, so a member that only the backup has cannot do that until its host is back.

## Test

`TestAHostThatMissedARestoreHearsOfTheBackupsPrefixes`, and in `routing/`: `headless-host-gets-restored-prefixes`, `restore-gives-a-headless-host-its-prefixes`.
