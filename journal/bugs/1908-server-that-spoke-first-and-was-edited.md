# Bug 1908: a server that spoke first cannot answer an untracked client, once any of its rules has changed

State: open

Found by a tester, with real packets, at 6167ccd7.

## How it showed

A server with a rule out to another group sent one datagram to an untracked client, which was rightly dropped. Its group gained `in tcp 22`. None of its 5 answers on those ports then arrived. 87a1b11d delivers all.

## Cause

By reading, the fix of bug 1808 gives the flow to the client only under `isAsItOpened`, which any change of the port's rules ends. Each answer renews the wrong flow.

## Fix

None has been tried.

## Test

`TestAServerWhoseOwnDatagramWasDroppedCanAnswerAfterAnEdit` is expected to fail, and so is `security/untracked-vms-keep-to-their-rules` with `CASE=4`.
