# Security groups

A rule may name a group, but to tell every host who is in it would make each start a change for the whole fleet.
So only a VM's own host learns its set of groups, and each tunnelled packet carries that set's number in 15 bits that the header had spare.
A start at home still sends nothing to other hosts, the MTU is unchanged, and 100 rules on both ports cost a small packet about 14% of its rate.

## Where the set travels

Only the last was built.

| Option | |
|---|---|
| In the VNI, as the prototype had it | Sets would take their ids from the tenants' 262,144 an epoch, so one tenant could use those up, and an id that a rollback repeats would cross tenants. A headless host would drop all packets of a newer set, even for an open VM |
| A Geneve option, or an MPLS label | Lowers every guest's MTU |
| The outer source port | 14 bits, and relaying and NAT rewrite it |
| **VXLAN-GPE's reserved bits** | Ids are each tenant's own. A host that lacks a set still applies the rules that name no group |

Linux's tunnel neither writes nor accepts those bits, so the nftables filter moves them from and to the packet's priority.
I expected one line to do that. But nft 1.0.6 refuses to load `@th,64,32 set meta priority`, also with a mask or a shift, and a saved ruleset must load. A map's result has the right type, so each byte goes through a map.
The library labels an anonymous map's keys as big-endian, and nft's own are not. So the priority is a palindrome.

A host of the previous release would drop such packets, which is why groups need level 11.

## Rules out to a group

A sender does not know its receiver's groups, so the receiver's host finishes the check. It must know which packets need that: a reply does not, and an open receiver has no flows to tell by.
The flag is an outer TTL of 30. As a bit beside the set it would vanish with the sender's filter, and the packet would pass (`TestGroupsFailClosed`).

The sender notes the flow before it knows the verdict. That opens no way back in, because a reply passes only if the rules would allow the flow's first packet to the set that the reply carries.
The same check ends a connection when its rule goes, with no walk over the flows.

## Rules

A lookup by service and one by peer each give a bitmap of rules. Entries grow in step with the rules. A flow kept its verdict until [bug 1120](bugs/1120-first-group-keeps-a-forbidden-connection.md), and the figures below are from then.
An entry for each pair of sets would need no loop over a combination's groups, but one tenant could make millions. Hence the limit of 64 groups.

Histories and backlogs count changes, and a group can have 23 kB. So a group takes a seq for each 256 bytes, and every such bound holds in bytes too.

## Flows

| Option | |
|---|---|
| One LRU table | In the prototype, one tenant's 600,000 flows evicted another's connection |
| An LRU table for each port | 8 MB up front, and adding one waits for an RCU grace period in the middle of a move. Reasoned |
| A count for each port | Needs an agent to collect what has ended. Reasoned |
| **65,536 slots for each port, in a trie** | A flow has eight, and takes the one that ends first. So the budget holds by construction, and memory comes as it is used |

The old host sends a VM's flows when it unwires the port. Without that, a client that has moved hears nothing until it sends: `TestConnectionsBehindGroupsOutlastMovesAndAgentsButNotTheirRule` then fails.
To take replies on trust for a while after a move would need no message, but would open the VM to anybody that its rules let it reach.

## The program

The checks are BPF functions, since the program delivers a packet in eight places. They raise its load from 61 to 88 ms of processor time, and the verifier's count from 13,400 instructions to 21,400.

`perf record -g` on `go test ./internal/host/kernel -run xxx -bench Groups` gave these shares of the samples under `udp_sendmsg`. It was one run each, on a busy machine, with the unit's capabilities and 100 rules.

| % | The program | The nftables filter |
|---|--:|--:|
| No group | 11.4 | 12.0 |
| Tracked | 19.1 | 15.1 |
| Untracked | 23.3 | 13.2 |
| Tracked, out to a group | 23.3 | 13.2 |

I expected an untracked port to be the cheapest. It has no flow to keep a verdict in, so each packet is looked up in the rules.
About half of the program's time is the barriers that Linux puts behind stores to the stack. Memory for each processor would need none, but a real-time kernel can preempt a packet, and tenants would then share it.

## Testing

`TestRealPacketsFareAsInAPlainModelOfTheGroups` sends 10,000 packets for each seed, through 100 changes of rules, groups and hosts. It found no fault in the first version.
So five were planted, one at a time, and it found each: no check at the receiver, an error from a third VM, a verdict kept across a change of rules or of the peer's groups, and a connection revived from its other end.

A second reader found two ways past a group, by fragments ([920](bugs/920-segmented-fragment.md), [921](bugs/921-fragment-names-another-protocol.md)), a misread rule ([922](bugs/922-port-is-read-as-a-protocol.md)),
and that the steps after a restore started VMs with no groups.

## Left open

- [Bug 890](bugs/890-checksum-changes-a-port.md), and [bug 891](bugs/891-new-combination-is-unknown.md).
- SCTP has been tested with packets that the test makes, and not with a stack.
- The simulator and `perch check` use no groups.
