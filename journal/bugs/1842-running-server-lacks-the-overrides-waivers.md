# Bug 1842: after an override with most reflectors away, a server that kept running stops all writes

State: fixed

Found by a developer, by running a tester's lead. 87a1b11d has it too.

## How it showed

`checks/run override-of-one-server-is-enough`. One control server and two reflectors are gone. A second server restarts and is overridden, and no write is taken. That breaks D20.

## Cause

Only the overridden server did without the silent reflectors, and one that is not waiting takes no override. If that one had the longer log, neither could be elected. Otherwise it refused the writes that came to it.

## Fix

A running server that is brought into a new epoch asks the others which reflectors they do without, and does the same (`followOverrides`). It stops asking once the epoch has a leader.
A server that starts later takes on nothing, for [it cannot know that its disk is current](134-override-ends-at-a-restart.md).
A waiver now also ends if the reflector was back for only a moment.

## Test

`TestAServerThatKeptRunningDoesWithoutTheReflectorsThatAnOverrideGaveUp` printed `gave up waiting until c2 saves a write` in 2 runs of 2 without the fix. The script failed with 87a1b11d, and passes now.

## Cost

One more field in a server's status, which 87a1b11d ignores.
