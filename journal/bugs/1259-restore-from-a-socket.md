# Bug 1259: perch restore - cannot read a socket, or another user's pipe

State: fixed

Found by a tester (ops-6).

## How it showed

`gpg -d backup | sudo -u perch perch restore - ...` ended with "open /dev/stdin: permission denied".

## Cause

It opened `/dev/stdin` afresh.

## Fix

It reads the descriptor that it was given, as the other commands do. It costs nothing.

## Test

`TestARestoreReadsAnyStandardInput`.
