# Bug 1641: a server with a full disk forwards no write of a token that was made since

State: fixed

Found by the tester of the core.

## How it showed

`checks/run full-server-forwards-a-new-tokens-writes`. Writes with an older token were saved through that server, and those with the new one were refused. That breaks D18.

## Cause

A server passes a barrier before it judges a token that it does not know. One that cannot write passes none.

## Fix

It then asks the leader for the token (`internal/control/auth/leader.go`). It asks again at each request, until it passes a barrier. At first it asked once, and the tester of the store read the status with a token that had been revoked since. The log checks the token of each write in any case.

## Test

`TestAServerWithAFullDiskForwardsTheWritesOfANewToken` has real processes. It also revokes the token.

## Cost

A token's first request to such a server can take 2 s. A leader of 87a1b11d does not answer the question.
