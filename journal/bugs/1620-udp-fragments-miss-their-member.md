# Bug 1620: a UDP flow with some fragments reaches two members of a prefix

State: partly fixed. Fragments that are out of order still do

Found by a reader of the documents, as [contradiction C14](../contradictions.md).

## How it showed

One flow is promised one VM. But a flow's whole datagrams went by their ports, and its fragments by their addresses, as the tests of the hash showed and required.

## Cause

A later fragment has no ports.

## Fix

A first fragment of UDP goes by its ports, and later ones follow it, as [those of connections](1105-sctp-fragments-reach-another-member.md) did.
If a later one comes first it goes by its addresses, and the rest of its datagram follows that, so reordering loses nothing. A host forgets a datagram after a second or two, as identifications come again.

## What is left

A datagram whose first fragment is overtaken still reaches the member of its addresses. That fragment is the same for two flows whose members differ, and the program cannot hold a packet back.
To hash no UDP ports would end that. It was not built: all of a client's UDP would reach one member, where 87a1b11d spreads it, and every UDP flow would change its member at the upgrade.

## What it cost

A datagram is lost if its first fragment comes by one gateway's host and the rest by another's. That takes a router that hashes a first fragment's ports.
It is also lost if another datagram takes its entry, one of 65,536, between its fragments. Promise N75 had fragments go by their addresses alone, which cannot hold beside D107.

## Test

`TestFragmentsOfAConnectionReachItsMember`. `TestADatagramWhoseFirstFragmentIsOvertakenReachesItsFlowsMember` requires that such a datagram arrives whole, and has the expected failure.
