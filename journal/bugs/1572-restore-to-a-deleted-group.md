# Bug 1572: a restore cuts off a headless host's VM whose group has been deleted since the backup

State: partly fixed

Found by a tester (ops-3).

## How it showed

A VM went from `web` to `web2`, and `web` was deleted. Both allowed everything. After a restore none of 20 packets passed, either way.

## Cause

The host is brought the id of the backup's set, and no longer has that set. So it closes the port ([bug 1156](1156-headless-host-keeps-lost-groups.md)).

## Fix

A Linux host keeps the last 1 MiB of deleted sets in memory. It gives one to the kernel again if a restored VM needs it, and its last edit is one that the backup has.

## Cost

That memory, and the seq of each set that exists.

## What is left

The port stays closed if the group was edited between the backup and its deletion, if the agent has restarted since the group's last edit, if it has taken a snapshot since its deletion, or if the backup is below level 12.
The cure is to bring the rules with the list, in as many datagrams as they take. That was not tried.

## Test

`TestARestoreRevivesADeletedSetOnlyAsTheBackupHasIt`, and `security/restore-keeps-a-vm-whose-group-was-deleted-reachable`. `TestARestoreToLevel11RevivesADeletedSet` is expected to fail.
