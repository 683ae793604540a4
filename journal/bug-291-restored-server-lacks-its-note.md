# Bug 291: a restored server that lacks `restored.json` takes over a healthy cluster

State: fixed

Found by the tester of the fix of [bug 277](bug-277-restored-server-asks-too-few.md).

## How it showed

`checks/run restored-server-lacks-its-note`. A restore was not started, the old cluster went on, and the file was lost. The restored server then started: a confirmed VM was gone, and a revoked token worked.

## Cause

A missing file counted as a restore that had begun.

## Fix

A server that has never started, and whose roster is the first of a restore, does not start without the file.

## Test

`TestARestoredServerThatLacksItsNoteDoesNotStart` printed `it never came true that it refuses to start` without the fix. The script passed, in its one run. Nobody else has tried to break the fix yet.

## Cost

A server that dies at its first start, between deleting that file and writing `started`, must be restored again.
