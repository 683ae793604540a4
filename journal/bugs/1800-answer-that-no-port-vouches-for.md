# Bug 1800: a port with no flow drops an answer that its sender's host cannot call a reply

State: open

Found by the author of the fix of [bug 1707](1707-untracked-packet-passes-for-a-reply.md), with a table of changes and real packets.

## How it showed

An untracked client loses answers that both states allow, in three cases:

- One host lacks a change in which the server trades its flows for a rule out, or the reverse. Its ICMP errors are lost too.
- One host lacks a change in which the server trades its rule in for a rule out to a group, or the reverse.
- The client has changed its groups since its last packet, and the server's rule in names only its new group. That lasts until the client sends.

By reading, 87a1b11d drops the last two as well. The first is the price of bugs [1158](1158-two-hosts-share-one-verdict.md) and 1707.

## Cause

To the client's host, only a reply may pass. In the first case neither port has a flow, so an answer and a packet that nobody asked for are the same to both hosts. The second must be dropped if the same change takes away the client's rule in.

In the other two the packet is unsettled, and has `MayBeReply`. So has a packet of the first case under a rule out to a group, and the header has no bit left to tell them apart.

## What was tried

A packet that a rule with no group lets out now leaves as a reply, which mended the like of the second case.
To believe `MayBeReply` alone, a VM that has become untracked could not send it. Tracked clients on a host that is behind would then lose its answers.

## Test

`TestBetweenTwoStatesPacketsFareAsBothSay` expects just these cells to fail.
