# Bug 88: a stolen reflector that alone noted a revocation can hide it from a restore

State: open

## How it showed

By reading the fix of [bug 87](bug-87-restore-revokes-every-token.md). A token is revoked while every reflector but one is away, and all control servers are lost before another is back.
The one that knows tells the restore what was true before. The token is good again.

## Cause

One reflector's note confirms a write that every control server has. The restore then sees just what it would if the servers had been lost a moment before the revocation.

## Fix

None. The restore could revoke every token, which is bug 87. Or a revocation, and a tenant's deletion, could go unconfirmed while only one reflector runs, which breaks the promise that all servers and one reflector are enough.
If a reflector may have been stolen, give `--revoke-tokens`.

## Test

`TestTheOnlyReflectorThatNotedARevocationCannotHideIt`, which is expected to fail: `the revoked token is good again`.

## Cost

None known.
