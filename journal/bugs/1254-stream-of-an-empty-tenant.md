# Bug 1254: a stream of changes for an empty tenant has every tenant

State: fixed

Found by a reading of the code (U3).

## How it showed

`GET /v1/changes?tenant=$T`, with `T` unset, gave an admin or a reader the changes of all tenants.

## Cause

An empty value passed for none.

## Fix

It gets 422. But the Go client of 87a1b11d asks for all tenants in just that way, so a request with Go's default User-Agent is let through. That exception can go with the support for that release.

## Test

`TestAStreamOfAnEmptyTenantIsRefused`.
