# Bug 292: `perch vm` takes an empty `--key` for none

State: fixed

Found by the tester of the fix of bug 286.

## How it showed

`perch vm move --key ""` was done each of three times.

## Cause

The client makes a key of its own for a write that has none, and could not tell the two apart.

## Fix

The command refuses an empty key, as the API does.

## Test

`TestTheCommandLineRefusesAnEmptyKey` failed without the fix. Nobody else has tried to break the fix yet.

## Cost

None.
