# Bug 1908: a server that spoke first cannot answer an untracked client, once any of its rules has changed

State: partly fixed

Found by a tester, with real packets, at 6167ccd7.

## How it showed

A server with a rule out to another group sent one datagram to an untracked client, which was rightly dropped. Its group gained `in tcp 22`. None of its 5 answers on those ports then arrived. 87a1b11d delivers all.

## Cause

The fix of bug 1808 gives the flow to the client only under `isAsItOpened`, which any change of the port's rules ends. Each answer renews the wrong flow.

## Fix

An unanswered flow keeps a digest of just the port's rules out for protocols other than TCP and SCTP. No other change of its rules or groups counts.
And once the peer has been heard, a datagram that no rule lets out to it no longer renews such a flow.

## What it cost

One more lookup for each flow of datagrams that a VM in a group opens, and one more entry for each policy with such a rule out to a group.

## What is left

After a change of those very rules, the answers are dropped until the wrong flow ends, in about 3 minutes. The kernel no longer has the old rules, which may have let the first datagram through. The drop was chosen over the leak of [bug 1121](1121-udp-flow-outlives-its-rule.md).

## Test

`TestAServerWhoseOwnDatagramWasDroppedCanAnswerAfterAnEdit` fails without the fix, and so does `security/untracked-vms-keep-to-their-rules` with `CASE=4`. That test's last case is expected to fail.
