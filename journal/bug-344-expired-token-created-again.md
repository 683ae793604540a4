# Bug 344: creating an expired token again gets 200

State: fixed

## How it showed

Found by the tester of the clients and connectors, as a lead with no script. A `PUT` with the secret and the grant of a token that had expired got 200, and the token stayed expired.

## Cause

The log takes it for a repeat unless the token was revoked.

## Fix

The server that takes the request answers 409, as for a revoked token. A repeat with the first request's key still gets the first answer.
The log's rule is not changed, as that would need a new format.

## Test

`TestAnExpiredTokenIsNotCreatedAgain` got 200 twice without the fix. Nobody else has tried to break the fix yet.

## Cost

A repeat that has no key, and comes after the token's end, gets 409.
