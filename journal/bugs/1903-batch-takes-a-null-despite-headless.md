# Bug 1903: a batch takes `"despite_headless": null`, which alone gets 422

State: fixed

Found by a tester, who compared the API with its OpenAPI document at fed3fe0a.

## Cause

The field is newer than the code that reads an op alone and in a batch alike, and was not added to it.

## Fix

It is read there. The document's words on an atomic batch's limits were also behind [bug 1602](1602-limits-on-groups-at-each-op.md), and now agree with it.

## What it cost

Nothing.

## Test

The case for that field in `internal/control/given_test.go` fails without the fix.
