# Bug 1308: a restart of `perch gateway` while the API is away ends all incoming traffic

State: fixed

Found by a tester (client-3).

## How it showed

With the control servers down, each gateway's service was restarted. Neither announced again.

## Cause

The old process withdrew its routes though it could not leave, and the new one knew no tenant.

## Fix

The gateway keeps what it last read on disk, and works by that until a read succeeds. If it has been taken out meanwhile, another gateway that has the API tells it so.

## Test

`TestGatewaysRestartAndStopWithNoAPI` in `harness/traffic`, with real BIRD.
