# Bug 1231: every wait through a server with a full or hung disk gets 202

State: fixed

Found by a tester of the core (core-3).

## How it showed

A follower's disk was full. Each move with `wait=converged` through it took 4 s and got 202, though every host had the move within a second. That broke N38 and D12, in 9 waits of 9.

## Cause

A wait begins once its server has applied the write, which that server never does.

## Fix

A server that has not applied the write after 0.5 s has the leader wait in its place. If the leader cannot be asked, or has the previous release, it waits by itself as before.

To wait by the server's own old state could end too soon, as that state says which hosts the write depends on.

## Test

`TestAWaitThroughAServerThatIsBehindEndsWhenTheChangeHasConverged`, and `checks/run wait-through-a-full`.

## Cost

One more call between servers. If such a wait runs out, every saved op of its batch gets 202, also those that have converged.
