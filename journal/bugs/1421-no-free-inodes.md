# Bug 1421: a control server with no free inodes exits at its start

State: fixed

Found by a tester, who left it as a lead.

## How it showed

`checks/run nodes-restart-with-no-free-inodes`. The server exited with "permissions test failed", so it forwarded no writes. That breaks D18.

## Cause

To open Raft's store of snapshots makes a file, and removes it.

## Fix

That store is opened only to write a snapshot. The server reads its snapshot by itself, and checks the same checksum.

## Test

The script failed without the fix, and passed with it, in one run each. `TestOpeningTheSnapshotsMakesNoFile` holds it in CI.

## Cost

That file is now made before each snapshot.
