# Bug 1444: a server that has just moved takes a forbidden request for a reply

State: fixed

Found by `TestPacketsFareAsInAPlainModelWhileGroupsChangeUnderTraffic`, in CI.

## How it showed

A client could send only to a group, and an old UDP flow's server was not in that. During the server's move, one of the client's datagrams arrived.

## Cause

Before its flows had come, the server sent an answer, which its new host took for the first datagram of a flow. The client's next one then passed as the reply.
The guard against that held only if the client's host said that its VM had opened the flow. Under a rule out to a group, it says only that the verdict is unsettled.

## Fix

While a VM's flows are on their way, the first reply in a flow passes only if its sender's host calls it a reply, or its sender's rules let it out.

## What it cost

In that time, a VM that has also just changed its groups can lose the first answer of a new flow.

## Test

`TestAServerThatHasJustMovedTakesNoForbiddenRequestForAReply`.
