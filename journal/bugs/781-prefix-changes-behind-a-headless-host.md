# Bug 781: a prefix changes behind a headless host, which then loses its flows

State: partly fixed

Found by the check from outside. It was never released.

## How it showed

A `PUT` made a VM on a headless host a member, and got 200 to `wait=converged`. Connected hosts sent it flows. Its host had the old prefix, and relayed them to the old member's host, which dropped them.
Likewise a host went on giving packets to one of its two members that had been taken out, or to the member of a longer prefix that had been deleted.

## Cause

A packet does not say which member its sender chose, so its receiver [chooses again](../prefixes.md#who-gets-a-packet-when-tables-differ). A wait left out absent hosts, although others send to a headless one.

## Fix

- The log refuses to add a VM whose host is absent, as it refuses a move there.
- It refuses a put or a delete after which a headless host would still get packets, and should give them to other VMs than before. The proposer says which host is headless.
  The log's own decision would also cover dead hosts, and one dead gateway would then block the deletion of every prefix under the default route.
- A wait needs each absent host with a member to have the change, or to be down.

To promote a headless host's only standby, or to take out all its VMs, is still taken.

A member that stops, is parked or moves is never refused. If its headless host had another member, it gave some of that one's flows to the VM that had gone.
And a write that is saved in the seconds before a host is known to be headless cannot be refused. In the audit's `cuts` that misled 34 probes of 59,264.
Now a pong has a digest of the prefixes that lead to its host, and a helper that has another sends them. The host gives arriving packets to its VMs by those.

| Who tells the host | |
|---|---|
| The packet names its member in full | The tunnel's header has no 24 bits to spare, and a longer one lowers every guest's MTU. Not built |
| A reflector signs the host's list | It knows no prefixes, so every headless host would get its list after every stop, and have to confirm it. Not built |
| The host names its VMs that share a prefix, and the helper says which have gone (8947def) | It missed the second case. And I forgot to tell the kernel's mirror of the answer, which no test saw, as the check ran on stand-ins |
| The helper sends only the prefixes that lead to the host (9664313) | I reasoned that senders choose no others. But one with an old table does, and seed 184 of `TestPrefixSeeds` failed. Nor did the digest change when a longer prefix elsewhere was deleted |
| **The same, with the CIDRs of their tenants' other prefixes** | A helper searches its prefixes once a tick while it has pongs. Nothing is signed, since a lie only chooses among one tenant's VMs on that host, until the next ping |

A kernel whose agent is away hears none of that. So a packet for a host that is cut off has a **tag** as its outer source port: 13 bits of a hash of the chosen VM's address.
The receiving kernel gives the packet to the tenant's VM with that tag, unless it has the sender as cut off, and so has the newer table itself. A host of 87a1b11d ignores the port.
The outer IP identification could not carry it, as segmentation counts that up. A first version took 14 bits, and misled 34 of 96 flows: Linux 7.3 scales a hash to one port more than I had assumed.
The cost is one more lookup for each packet of a prefix, and that one host's flows to one member on a headless host share a path of the underlay.

## What is left

A headless host's VMs send by its old table, as they do for any address. So a VM that became a member just as the host was cut off gets packets, and cannot answer from the prefix. The same holds for one that the deletion of a longer prefix uncovered then.
To let a tag or hearsay open that would let any host give a VM another's addresses.

Two VMs of one tenant on one host have the same tag once in 8,192 pairs. Neither then has one, and a kernel with no agent gives their packets out by its old prefixes. So it does for a sender that was cut off when that agent went.
And so does a kernel that 87a1b11d has programmed, which nobody can change while its agent is away. Two cases of `TestEveryKindOfChangeInEveryStateOfAHost` are expected to fail by that.

## Why a kernel with no agent cannot do better

**The new member.** An agent ends, and a VM of its host then sends from a prefix. In one run a put has made that VM a member meanwhile, and in another none has. Its kernel has had the same input in both, and must drop the packet in the second.
Nor can others keep that VM out. In a third run the agent programs its kernel, and ends before it confirms. Servers, reflectors and senders see the same as in the first, and there the member is owed its flows. So the wait gets 202.

**The kernel of 87a1b11d.** It chooses by the tenant's id and the inner packet alone. Those are the same whether or not one of its two members has left, so it chooses the same VM.
To refuse `despite_headless` would not mend that. A stop or a park must still be taken, and after a refused put the same VM would get the same packets.

## Test

`checks/run prefix-changes-behind` failed in two of its three cases when only new members were refused. `TestAPrefixWithVMsOnAnAbsentHost` has each rule.
The audit's judge now takes such a 409 as deserved, if a VM that the write names or uncovers was on a host that was not connected.
`checks/run member-leaves` failed at its first stop before helpers answered. `checks/run just-after-a-cut` has the second case, `TestAHeadlessHostGivesPacketsToTheVMsThatSendersChoose` has both, and the mirror's twin hears random prefixes.
`TestAKernelWithNoAgentGivesAPrefixsPacketsToTheVMThatTheirSenderChose` has real packets, and failed at its first change before there were tags.
`TestAVMThatJoinsAPrefixJustAsItsAgentGoesAnswersFromIt` is expected to fail.
