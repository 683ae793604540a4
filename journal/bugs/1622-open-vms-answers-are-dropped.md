# Bug 1622: an open VM that has lost a flow cannot answer a VM that has just moved

State: fixed

Found by following a lead: a VM in no group is tracked, and cannot be made untracked. The fix of [bug 1121](1121-udp-flow-outlives-its-rule.md) caused it.

## How it showed

A server in no group lost a UDP flow before its first answer, as one with over 65,536 flows can. Its client had only `out`, and had moved. The answers were denied, though all the client's flows had come.
In the same test, TCP, SCTP and an open client lost nothing.

## Cause

The server's host then says that the server opened the flow. The client's host believes that for as long as it takes flows from other hosts, which is until 15 s after the last has come.

## Fix

It believes that only until a host has sent all, and says that it was not itself waiting for any. Until then the answer is still dropped, as it looks just like the forbidden request of bug 1121.
If the old host is down, or runs 87a1b11d, that lasts for 10 minutes. It is a case of [bug 1130](1130-connection-that-no-host-knows.md): neither end knows the flow.

## What it cost

One bit in the record of a port's owner.

## Test

`TestAnOpenVMThatLosesItsFlowsLosesNoPacket` fails without the fix.
