# Bug 2004: a new VM at a used address cannot exchange answers on its predecessor's UDP ports

State: partly fixed

Found by a tester, with real packets.

## How it showed

A VM sent from port 8805 to a peer's 8805, and stopped. The next VM at its address had `in udp 8805`. The peer's heartbeats arrived, and none of 10 answers did, even 220 s later.
The same happened if the peer had opened the flow by a rule for the old VM's group, and the new VM asked. 87a1b11d delivers all.

## Cause

The peer's port still has the old flow. It calls its own heartbeats replies, and a port began no flow for a reply.
In the second case the old flow kept the new one out, as in [bug 1131](1131-udp-flow-cannot-be-reversed-at-once.md), and each dropped answer renewed it.

## Fix

A port that has all of its VM's flows begins one for such a reply, if both VMs' rules allow the packet itself. It takes no packet of that flow for a reply, so the flow ends with the peer's rule out.
A datagram no longer renews a flow that the rules forbid, if it may belong to the reverse one.

## What it cost

One more lookup for a reply that has no flow. One more search of rules for each datagram from a flow's opener, once the peer has been heard.

## What is left

If the peer's rule for the old flow names only the old VM's group, the answers are dropped until that flow ends, in about 3 minutes.
To yield at once to an opener in another set was tried. It passed the script, and brought back the leak of bug 1444, as a server that has changed its groups and moved looks the same.
A successor that may have lost flows, or that has the address by a prefix, still cannot answer while the peer keeps sending.

## Test

`TestASuccessorAnswersOnPortsThatItsPredecessorHadOpened` and `TestAPredecessorsFlowThatKeepsAnswersOutIsNotRenewed` fail without the fix. The second also has the expected failure.
The tester's script is `security/successor-can-answer-on-used-ports`. With `CASE=asks` it needs `LATER=220`.
