# Bug 771: a restore revives an edge that was removed

State: fixed

Found by the author of pods, and taken up in a second reading.

## How it showed

An edge that is stolen gets removed. A restore from an earlier backup listed it again, in a statement newer than all others. Its pod's hosts would dial it, and take their routes from it.

## Cause

The restore asked the reflectors about tokens and members, and not about pods.

## Fix

It asks each reflector for its latest statement of each pod. An edge stays removed if a signed statement that is newer than the backup's lacks it, or if its reflector has been removed.
A pod that has ended has no statement. Then the word of the edge's own reflector counts, so a stolen reflector can remove no other's edges. [Bug 1220](1220-restore-revives-the-edges-of-an-ended-pod.md) changed that.

A removal is still undone if no such reflector had heard of it, and by an override after a rollback. The guides say to check.

## Test

`TestARestoreRevivesNoEdgeThatWasRemoved` failed before. It has an edge whose own reflector was down at the removal, and a pod that has ended.
