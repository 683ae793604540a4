# Bug 1261: the OpenAPI document lacks /v1/ca, and a null if_match

State: fixed

Found by a tester (client-13).

## Cause

That path writes its own answer, and so was never declared. The field's tag lacked `nullable`.

## Fix

Both are declared. It costs nothing.

## Test

`TestOpenAPIHasWhatTheAPITakes`.
