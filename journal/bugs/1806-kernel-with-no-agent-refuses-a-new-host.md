# Bug 1806: a kernel with no agent takes no packets from a host that has joined or returned since

State: open

Found by a tester, with real packets.

## How it showed

An agent was stopped, another host joined, and a peer of the first host's VM moved there. The wait got 200, and 0 of the peer's 20 packets arrived.
So it is if the peer moves to a host that was cut off when that agent went.

That kernel answers no ping of a new host either. In a cluster of two hosts, the join of a third so has it called down, as two helpers must then agree (`routing/a-join-takes-no-absent-agents-host-down`).

## Cause

The filter takes packets only from the hosts that its agent knew, and from one that was cut off only those of the VMs which it had there.
That kernel cannot do better: a new host's packet is the same to it as a stranger's, and a returned host's the same as that of a VM which has been stopped.

## What was tried

Senders could go by way of a host which that kernel trusts. A patch sent all packets for a headless host by the first host that is up, and the test below still failed.
By reading, the relay then goes round too: no host knows whom that kernel trusts. The relay would also need the tenant's table, and no sender knows which hosts have that.
A cure must feed both facts to the hosts. That was not built.

## Test

`TestAVMWithNoAgentKeepsAPeerThatMovesToAHostWhichHasReturned` is expected to fail, and so is `routing/absent-agents-vm-keeps-a-peer-on-a-new-host`.
