# Bug 1620: a UDP flow with some fragments reaches two members of a prefix

State: open

Found by a reader of the documents, as [contradiction C14](../contradictions.md).

## How it showed

One flow is promised one VM. But a flow's whole datagrams go by their ports, and its fragments by their addresses, as N75 promises too.

## Cause

A later fragment has no ports.

## The attempt that failed

In e27611f7 a first fragment of UDP went by its ports, and its host remembered the slot for the later ones, as for [those of connections](1105-sctp-fragments-reach-another-member.md).
That lost datagrams which 87a1b11d delivers: in the three cases of [bug 1709](1709-fragments-part-from-their-first.md), and by design those whose fragments come by two gateways. So it was undone.

## Why no host can do better

Take two flows between the same addresses, whose ports lead to members A and B. In one run the first flow sends a datagram, and in another the second does, with the same identification and data.
In both, the first fragment comes by one gateway's host, and the last by another's. That second host sees the same bytes in both runs, so it chooses the same member.
To lose no datagram, the first host must choose that member in both runs too. In one of them it is not the flow's.

That leaves two designs. Hosts could hold fragments back and put them together at one host, which the program cannot, and [the threat model](../../docs/internals/threat-model.md) rules out.
Or no UDP ports could be hashed. All of a client's UDP would then reach one member, where 87a1b11d promises to spread it, and hosts of the two releases would send one flow to two members.

## Test

`TestAFragmentedUDPDatagramReachesItsFlowsMember` and `TestAFragmentedIPv6DatagramReachesItsFlowsMember` are expected to fail.
