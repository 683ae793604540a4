# Bug 1191: a host's token gets 403 for the version

State: fixed

Found by a tester (api-7), in 87a1b11d.

## How it showed

api.md opens `GET /v1/version` to any token.

## Cause

The list of the endpoints that are open to hosts lacked it.

## Fix

It is on the list.

## Test

`TestAHostsTokenReadsTheVersion` in `internal/control`, and `checks/api/any-token-reads-the-version`.
