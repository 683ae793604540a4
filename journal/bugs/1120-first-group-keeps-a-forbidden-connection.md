# Bug 1120: a VM that joins its first group keeps a connection that the group forbids

State: fixed

Found by two testers (packets-2, FIELD-2).

## How it showed

An open VM had a connection in to port 22, and joined a group with `in tcp 80,443` and `out`. Once the VM had sent a segment, 10 of 10 messages reached port 22.

## Cause

A port in no group kept no flows, and any packet with no flow began one. So the server counted as the opener, and its client's segments as replies. The same followed whenever flows were lost.

## Fix

Every port but an untracked one keeps flows, in every tenant: a tenant's first group can be newer than its connections.

A segment from the middle of a connection no longer decides who opened it. Each packet carries in its outer TTL what the sender's host knows: that it is from the opener, or a reply.
A connection with no flow gets replies once its opener has sent, and either the peer's host agrees or the rule names the port.

## Test

`TestAFirstGroupEndsWhatItForbidsAndNothingElse`, `TestAfterFlowsAreLostOnlyTheirTrueOpenersGetReplies`, and `checks/security/first-group-ends-a-forbidden-connection`.

## What it cost

Open VMs' packets are tracked, and their flows take memory. A flow no longer keeps its verdict, as that now depends on both ends' rules.
`go test ./internal/host/kernel -run xxx -bench Groups -benchtime 300000x` ran twice before and after, on a crowded machine. It took 4.0 and 4.3 s of processor time for open VMs, and then 4.9 and 5.0.
For tracked ones it took 5.6 and 5.5 s, and then 7.2 and 6.4. That is one flow: each new one also costs a write under a lock that the whole host shares.

If neither host knows who opened a connection, and its rule names no port, its replies are dropped: [bug 1130](1130-connection-that-no-host-knows.md).
