# Probes that take the way of real packets

With the kernel forwarding, probes went from agent to agent on a port of their own, so `perch trace` said REACHABLE while the tunnel was blocked.
Probes now travel in the tunnel, and each host checks its table's decision against its kernel with a packet that is dropped just before it would leave.
That gives the right verdict for all four kinds of fault below, where the old probes got none right, and the filter costs what it did: it keeps 93% of a TCP stream's speed.

## How it showed

Each test in `internal/traffic/probes_test.go` breaks a lab with namespaces, checks what packets between two VMs do, and then asks `perch trace` and `perch ping`.

| Fault | Real packets | At 8e48481 | Now |
|---|---|---|---|
| UDP 4790 dropped by the sender, the router or the receiver | lost | REACHABLE | UNREACHABLE, and names the tunnel and its port |
| Every other UDP port between hosts dropped | pass | UNREACHABLE | REACHABLE |
| A host's firewall forwards nothing, as Docker sets it up | lost | REACHABLE | UNREACHABLE, and names that host's kernel |
| The underlay loses packets over 1,400 bytes | pass up to 1,364 bytes | REACHABLE | DEGRADED, "packets over 1364 bytes are lost" |

`go test ./internal/traffic -run 'BlockedTunnel|ProbesNeed|ForwardsNothing|MTU'`

## Options

| | Result |
|---|---|
| Send probes through the tunnel, and decide by the table alone | Built: it is the planted bug `probe-by-the-table-alone`. It still says REACHABLE behind Docker's firewall (`go test ./internal/planted -hunt -run 'TestBugs/probe-by'`) |
| Let the kernel forward the probe, and have agents only watch | Only reasoned. A report needs the route's seq, which the kernel does not have. A host with no VM of the tenant has no routes for it. And a drop is silent, where the format wants a report |
| Ask the kernel with `ip route get` | Only reasoned. It sees routes and rules, and no firewall |
| **The table decides, and a dry run through the kernel must agree** | Chosen |

The agent gets packets from the filter through nflog. A packet socket would need `CAP_NET_RAW`, and a tun device would need `/dev/net/tun` in the unit.
An agent that ran as an ordinary user with `CAP_NET_ADMIN` alone passed and delivered probes.

The kernel takes a change a little after the table, so a dry run that disagrees is repeated for 200 ms, with a fresh look at the table each time.
In a throw-away test, 16 probers ran during 100 moves. Of 40,667 probes none was lost, the slowest took 22 ms, and all 20,474 to a VM that stood still were delivered.

The dry run enters by the host's own tunnel port, which packets between two VMs of one host never use. So the filter also says when the packet has entered.
If it never does, the dry run proves nothing, and the table decides (`TestVMsOnOneHostNeedNoTunnel`).

## Cost

`go test ./internal/kernel -run - -bench Stream -benchtime 100x`, seven runs of each in turn on a very busy machine. The new code includes [the rules for shared addresses](shared-addresses.md).

| | Gbit/s with the filter: median (range) | Share of the speed without it |
|---|---|---|
| 8e48481 | 9.25 (7.78 to 10.08) | 93% (91% to 98%) |
| Now | 9.00 (6.55 to 9.85) | 93% (92% to 95%) |

The difference is within the noise. Small datagrams, for which a rule costs more, were not measured.

## The MTU

The size to test is the MTU of the VM's port, not of the host's uplink: an uplink that is too small is one of the faults to find.
A size that fails costs a timeout of 400 ms, so the search tries 40 sizes at once. Bisection would take 11 rounds, and a request has 4 s.

**Wrong guess:** that a probe changes nothing. A router answered the probe that may not be fragmented with ICMP, and the host remembered that path MTU for ten minutes.
The first test had both MTU faults in one lab, and failed because the trace said "fragments" where it expected "lost". A real packet showed that the trace was right:
the tunnel now fragmented too. That is ordinary path MTU discovery, so it stays, and each fault has its own lab.

## A false report that was not on the list

If only the last host's *reports* were blocked, the trace blamed the tunnel. It now probes that host directly, and says UNKNOWN if that gets no answer either.
