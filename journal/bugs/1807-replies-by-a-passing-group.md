# Bug 1807: a VM that returns to its first group still gets replies by its second

State: fixed

Found by the author of the fix of [bug 1801](1801-reply-judged-by-two-states.md), from a random story with real packets.

## How it showed

A client sent a datagram, joined a group that its server lets in, sent again, and went back. The server's packets still arrived.

## Cause

A host believes a reply if its port is as it was when the flow began. It did not note that the port had sent from another set in between. The plain model had the same mistake.

## Fix

A flow notes that, and its replies are then checked.

## What it cost

One more write for a flow whose VM changes its groups.

## Test

`TestAVMThatReturnsToItsFirstGroupGetsNoRepliesByItsSecond` fails without the fix.
