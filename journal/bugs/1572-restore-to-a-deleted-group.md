# Bug 1572: a restore cuts off a headless host's VM whose group has been deleted since the backup

State: partly fixed

Found by a tester (ops-3).

## How it showed

A VM went from `web` to `web2`, and `web` was deleted. Both allowed everything. After a restore none of 20 packets passed, either way.

## Cause

The host is brought the id of the backup's set, and no longer has that set. So it closes the port ([bug 1156](1156-headless-host-keeps-lost-groups.md)).

## Fix

A Linux host keeps the last 1 MiB of deleted sets in memory. It gives one to the kernel again if a restored VM needs it, and its last edit is one that the backup has.

From level 12, helpers then bring it all of the backup's groups: see [bug 891](891-new-combination-is-unknown.md). So a port whose set it has forgotten, or has seen edited, is closed only until the next pings.

## Cost

That memory, and the seq of each set that exists.

## What is left

The port stays closed if the backup is below level 12. Such a cluster may have helpers of the last release, which cannot pass groups on.
Nor does its list of VMs say which edits the backup has. A group that was widened just before the backup and one widened just after it give the host the same messages, and the second must not be revived.

## Test

`TestARestoreRevivesADeletedSetOnlyAsTheBackupHasIt`, and `security/restore-keeps-a-vm-whose-group-was-deleted-reachable`. `TestARestoreToLevel11RevivesADeletedSet` is expected to fail.
