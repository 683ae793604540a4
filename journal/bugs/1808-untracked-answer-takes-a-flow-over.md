# Bug 1808: under a rule out to a group, the wrong end can count as a UDP flow's opener

State: partly fixed

Found by the author of the fix of [bug 1707](1707-untracked-packet-passes-for-a-reply.md), with a table of changes and real packets, and in part by a tester.

## How it showed

A server with a rule out to some other group sent a datagram, which was rightly dropped. It could then never answer an untracked client on those ports.

A client with `in` and `out` talked to an untracked server with a rule out to its group. When the client lost `out`, its datagrams went on as replies. When it lost `in`, the answers were dropped.

## Cause

An unsettled datagram begins a flow at its sender, which never learns whether it passed. At its receiver it counts as one from the opener, as the header has no room to say that its port is untracked.

## Fix

An unanswered flow goes to the peer if the port's rules out, which have not changed, do not let it out to that peer.

## What it cost

One more search of rules for a flow's first answer from an untracked VM.

## What is left

The second case. A fix had a port with all its VM's flows yield none to an unsettled packet (18f6532a). A tester showed that this spread the first case to tracked clients, and it was undone.
By reading, a narrower form would leave both ends as openers whenever a first datagram is lost. The client's host sees the same in both runs: its VM has sent, and an unsettled packet comes.
A cure must tell every host which VMs are untracked.

## Test

`TestAServerWhoseOwnDatagramWasDroppedCanAnswer` fails without the fix, and the tester's script is `security/server-that-spoke-first-can-answer`. `TestBetweenTwoStatesPacketsFareAsBothSay` expects the second case to fail.
