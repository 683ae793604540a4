# Bug 1253: a start of 5 kB gets 422, and not 413

State: fixed

Found by the check from outside (M2, `documents/writes-and-lists-follow-the-api`).

## Cause

Security groups raised a start's limit to 8 KiB, for 64 names of 63 letters, and api.md still said 4 KiB.

## Fix

Only the list of groups may take a start past 4 KiB. A body that comes with no length is held only to the 8 KiB. api.md has the limits of prefixes and groups too. It costs nothing.

## Test

`TestOnlyItsGroupsTakeAStartPast4KiB`.
