# Bug 1122: replies reach a VM that has left its group, or the next VM at an address

State: fixed

Found by a tester (packets-11). The documents made an exception of the first case (C7).

## How it showed

A server had only `in udp 7000 from group web`, and streamed to a client. The client stopped, and a VM in no group got its address, and 100 of 100 packets.

## Cause

The server's host judged a reply by the groups that its peer had been in when it last sent. Nothing tells that host of a stop or of a change of groups.

## Fix

A packet says that it is a reply, and the receiver's host checks the sender's rules in against the receiver's present groups.
If the receiver's host has seen every flow since that VM's start, it also requires that the VM has sent in this one. That covers a rule which names no group.

A reply that only the peer's former groups forbid leaves as unsettled, so it passes if the peer has since joined a group that the rule names.

## Test

`TestRepliesGoByTheGroupsThatTheirReceiverIsNowIn`, `TestAVMThatHasAllItsFlowsGetsNoReplyThatItNeverAskedFor`, `TestANewVMInheritsNoFlow`, and `checks/security/next-vm-at-an-address-inherits-no-replies`.

## What it cost

Every host has all rules of its tenants. A VM that may have lost flows, as by a move from a host that is down, is checked by the rules alone: to require a flow would cut off its own streams.
