# Bug 1801: each end of a reply is judged by another state

State: fixed

Found by the author of the fix of [bug 1707](1707-untracked-packet-passes-for-a-reply.md), with a table of changes and real packets.

## How it showed

A client's host lacked a change in which the client lost its rule out, or became untracked, and its server gained a rule in. Replies arrived that both states forbid.

## Cause

The client's host believes a reply, as it may lack the server's rule. The server's host had judged only its own end.

## Fix

The server's host looks each reply up in the client's rules too, and takes the client's groups and tracking from its label if it has one. If they refuse it, the reply is marked, and the client's host judges both ends itself.
So it does while its own VM's tracking changes.

## What it cost

Up to two more searches of rules for each reply at its sender, and one or two more lookups at each end. Each label takes one more entry in the kernel.

## Test

`TestBetweenTwoStatesPacketsFareAsBothSay` fails without the fix. It tries a fixed sample of the table, and with `-cells 65536` all of it.
