# Bug 1402: after an override that does without the reflectors, reads get 503 unless that server leads

State: fixed

Found by a tester of the store. It came with the fix of [bug 132](132-resumed-single-server.md), and was never released.

## How it showed

`checks/run override-without-reflectors-allows-reads`, in 3 runs of 3. Every reflector is dead, three servers restart, one is overridden, and another is elected.

## Cause

Only the leader's own override let a read do without a note.

## Fix

A server that gets no note asks the others whether one of them does without reflectors (`anyDoesWithoutReflectors`).

## Test

`TestAFollowersOverrideWithNoReflectorLetsEveryServerRead`.

## Cost

One more field in a server's status, which 87a1b11d ignores.
