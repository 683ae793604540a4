# Journal

One entry for each key decision: the problem and how it showed, the options with their numbers, the choice, and what
failed or was guessed wrong. An option that lost names the commit that still has it.

[bugs/](bugs/README.md) has a file for every known bug, with its state. [outside-checks.md](outside-checks.md) and [whole-runs.md](whole-runs.md) record the runs of the checks, bad ones too. [cost-of-fixes.md](cost-of-fixes.md) has what the fixes since 87a1b11d cost, and [leads.md](leads.md) what was seen once, and never followed. [contradictions.md](contradictions.md) has where the documents disagreed.

## The ten decisions that matter most

1. [A host announces blocks of addresses](blocks.md), and only a VM away from its block has a route of its own.
2. [A host's table is a cursor into one order of changes](table-rule.md), so it can change reflectors, and never goes back.
3. [A reflector reports only the hosts that it hears itself](liveness.md), so withdrawing a dead host needs no majority.
4. [A host that has lost only its reflectors keeps its traffic](headless.md), once other hosts have reached it.
5. [Hosts are fed in paced rounds](fan-out.md), since waking a host costs far more than a route does.
6. [A control server that restarts does not trust its disk](store-guard.md), as Raft alone loses confirmed writes to an old one.
7. [Large fleets get edges](edges.md) that hold no state and judge nobody, so no rule of routing changes.
8. [One eBPF program, generated from Go, forwards tenants' packets](ebpf-plane.md), and they never enter the host's stack.
9. [The cluster has one level](cluster-level.md), and a command keeps its bytes for ever, so a release upgrades node by node.
10. [Promises are checked from outside](outside-check.md), by someone who wrote none of the code, with a recorder of their own.

## Every entry

| Routing | |
|---|---|
| [table-rule.md](table-rule.md) | A cursor with a layer on top; make before break; how owed routes avoid a storm |
| [tombstones.md](tombstones.md) | Every stop is a tombstone, which hosts are sent only if its host is late; a pending move keeps the earlier route |
| [nine-rules.md](nine-rules.md) | What is left of liveness, and reflectors that keep freezing |
| [headless.md](headless.md) | Hosts that have lost only their reflectors: who pings, whose word counts, and what it costs |
| [liveness.md](liveness.md) | Reflectors pass on only whom they hear themselves |
| [detours.md](detours.md) | Reflectors that cannot talk do so through a control server, and only then |
| [publisher.md](publisher.md) | A control server's side of the protocol is written once, for the daemon and the simulator |
| [blocks.md](blocks.md), [shares.md](shares.md) | Blocks against one route a VM, and how many shares |
| [prefixes.md](prefixes.md) | Prefixes at 30 bytes each, who gets a packet when tables differ; parking; atomic batches |
| [objects.md](objects.md) | Tenants, hosts and later kinds are replicated as one kind of object |
| [control-parts.md](control-parts.md) | The control server is an API package and nine parts, each with its own state |
| [overtaking.md](overtaking.md) | Feed in order, or let routes pass a slow host |
| [late-ports.md](late-ports.md) | A port that is slow or never comes holds up no other change, and its own wait is exact |
| [standbys.md](standbys.md) | Cursors with alerts, or a slow copy of the feed |
| [backup-feed.md](backup-feed.md) | A stalled reflector is found in 40 ms, and its peers feed its hosts without moving them |
| [mirror.md](mirror.md) | The kernel gets a difference, in one order; what a restart must not forget |
| [kernel-filter.md](kernel-filter.md) | Keeping tenants apart in Linux: no ICMP, one relay, and what root is needed for |
| [fence.md](fence.md) | A flushed filter closes the tunnel; why it does not close the host |
| [shared-addresses.md](shared-addresses.md) | A VM may have the address of a host: tenants' packets skip one of Linux's rules |

| Speed | |
|---|---|
| [baseline.md](baseline.md) | The commit that later ones are measured against |
| [edges.md](edges.md) | Edges or carriers for 40,000 hosts; the trunk's format, and a restart that costs no handshake |
| [two-round-trips.md](two-round-trips.md) | A write between sites: a pipeline behind the gate, and a leader that confirms for its followers |
| [pacing-between-sites.md](pacing-between-sites.md) | BBR paced the calls between sites; why that benchmark's p99 is two writes |
| [servers-at-full-size.md](servers-at-full-size.md) | The control servers' share of a change at 40,000 hosts, and their profile |
| [jobs-and-floods.md](jobs-and-floods.md) | One tenant's large job is admitted, and its flood is not; limits that go by the size of the fleet |
| [restarting-a-large-server.md](restarting-a-large-server.md) | A control server with 1.2 million VMs: its restart, and what held its lock |
| [pods.md](pods.md) | How nodes learn who is in which pod, when a host falls back, and what status costs at 40,000 hosts |
| [fan-out.md](fan-out.md) | What waking a host costs, and the rolling round |
| [overload-collapse.md](overload-collapse.md) | The worst bug so far, and its six causes |
| [cold-start.md](cold-start.md) | 4,000 empty hosts, from 7 s to under 3; three lines for freight |
| [confirmations.md](confirmations.md) | What a wait costs the control servers at 40,000 hosts |
| [past-results.md](past-results.md) | Every published figure up to `26925e3` |
| [libvirt.md](libvirt.md) | Following domains by their state; a token for each host |
| [reflector-memory.md](reflector-memory.md) | A buffer in TLS that never shrinks, and what else grows |
| [many-machines.md](many-machines.md), [rented-machines.md](rented-machines.md) | What only separate machines showed, and the runs |
| [real-links.md](real-links.md) | Pacing and edges on separate machines: the questions, and every run |
| [large-loop.md](large-loop.md) | 40,000 sessions in one loop: a round for each edge, and liveness as differences |
| [calm-cost.md](calm-cost.md) | Fewer bytes and packets in a calm, and why the reflectors' cores hardly fall |
| [no-slow-start.md](no-slow-start.md) | What really overran a narrow link; only a feed retransmits soon |
| [queue-gauge.md](queue-gauge.md) | A reflector measures its own link's queue, and sends less because of it, and not more |
| [narrow-links.md](narrow-links.md) | On 207 machines the first seconds of the load overran the reflectors' links: what helped, and what is left |
| [reconnect-storm.md](reconnect-storm.md) | Handshakes that starve a reflector's loop, and what damps them |
| [session-storm.md](session-storm.md) | The cure for that: hosts wait in line, and nothing is thrown away |
| [million-routes.md](million-routes.md) | A reflector starts with a million routes, and remembers which were confirmed |
| [region-restart.md](region-restart.md) | 40,000 hosts restart with their servers, and none is called down |
| [table-cache.md](table-cache.md) | A host keeps its table on disk, and a reflector vouches for it |
| [mass-recovery.md](mass-recovery.md) | A whole fleet returns: one image, one session and few pings first |
| [tenfold.md](tenfold.md) | The tail at ten times the rate is a full machine; why a killed reflector costs what it does |
| [feed-stages.md](feed-stages.md) | Where a change spends its time, and what shortened each stage |
| [tail.md](tail.md) | Three causes of late changes on separate machines, and a pace that failed |
| [packet-loss.md](packet-loss.md) | A lost packet costs 8 ms and not 200, by one socket option |
| [monitoring.md](monitoring.md) | Time to last host in production, metrics from a small agent, and a leader that hands over |
| [admission.md](admission.md) | Writes are paced by what hosts confirm |
| [overload-window.md](overload-window.md) | Why the first window let changes be late, and the one that does not |
| [late-change-in-heal.md](late-change-in-heal.md) | The change that took 6 s had been superseded, and the benchmark was wrong |
| [ebpf-plane.md](ebpf-plane.md) | Forwarding by eBPF: tries and not hash tables, no links, blocks kept once, and what tcx costs |
| [dhcp.md](dhcp.md) | The eBPF program answers DHCP, and what stock clients make of a /32 |
| [prefixes-in-the-kernel.md](prefixes-in-the-kernel.md) | Groups of slots, the hash of a flow, and what small packets cost |
| [security-groups.md](security-groups.md) | How a packet carries its sender's groups; rules as bit vectors; a budget of flows that needs no agent |
| [gateways.md](gateways.md) | A way out by BIRD, and how two gateways share one prefix |
| [ipv6.md](ipv6.md) | One route for both families, one program generated twice, and a checksum that could forge a source |
| [kernel-routes.md](kernel-routes.md) | 140,000 routes in Linux: a hash that ignores the tunnel; nexthop objects; batches |

| Storage | |
|---|---|
| [store-guard.md](store-guard.md) | Surviving an old or empty disk |
| [epochs.md](epochs.md) | Restores and overrides go forward; damage, or only an old disk? |
| [copied-disks.md](copied-disks.md) | Old disks on reflectors and servers at once; what can be told apart, and what cannot |
| [commit-record.md](commit-record.md) | Why a write is answered only after the servers have recorded its commit, and what that costs; a backlog that got 429; an election loop |
| [intact-server.md](intact-server.md) | A copied witness, the last server that has a confirmed write, and what a waiting majority can give hosts |
| [handshake-collapse.md](handshake-collapse.md) | Why starved servers never found each other again |
| [stolen-reflector.md](stolen-reflector.md) | Rosters and witnessed marks are signed; what else a reflector's key could do to the control servers |
| [unreadable-commands.md](unreadable-commands.md) | A command that cannot be read stops the server, and is found before it can be elected |
| [cluster-level.md](cluster-level.md) | One level for the cluster; why a command is written at the lowest version that holds it |
| [store-members.md](store-members.md) | Changing the members, when disks and rosters may go back |
| [store-failover.md](store-failover.md) | Losing the leader |
| [running-time.md](running-time.md) | Raft's timers count only the time in which a server runs, so a lack of processors costs no election |
| [early-election.md](early-election.md) | A shorter gap in writes when the leader is killed or freezes |
| [suspending-a-witness.md](suspending-a-witness.md) | Why a leader cannot retire a dead witness by itself, and the warning and command instead |
| [store-log.md](store-log.md) | Why the log on disk is our own |
| [intent-state.md](intent-state.md) | A state machine that never makes a write wait |
| [room-for-keys.md](room-for-keys.md) | Idempotency keys end only by age: how many there is room for, in how many bytes, and who refuses |
| [named-ports.md](named-ports.md) | Which ports a start may name, so that none passes to another tenant |
| [tokens.md](tokens.md) | Tokens on servers that may be behind |
| [history.md](history.md) | One history for reflectors, people and streams |

| Operating | |
|---|---|
| [two-releases.md](two-releases.md) | A message is written at the lowest level that holds it, so that a cluster is upgraded while it runs |
| [status.md](status.md) | What "behind" means; finding faults without waking hosts; nodes that run and are wrong |
| [probes-in-the-tunnel.md](probes-in-the-tunnel.md) | A trace that sees a blocked tunnel, a host's firewall and a wrong MTU |
| [stand-ins.md](stand-ins.md) | The kernel forwards by default; when a stand-in is a problem; a wait that names a missing port |
| [enrolment.md](enrolment.md) | Renewal that keeps the key; repeats of a join; why a freed block needs no quarantine |
| [roster-and-floor.md](roster-and-floor.md) | Why an old roster cannot take a host back; the lobby; three ways to a block's last owner |
| [hostile-answers.md](hostile-answers.md) | One answer that cost 4 GB, and escape codes in names |
| [hostile-hosts.md](hostile-hosts.md) | Seven attacks that worked, and the allowance |
| [hostile-callers.md](hostile-callers.md) | Twenty-one attacks on the API, and a share of the server for each caller |
| [vm-limits.md](vm-limits.md) | Why a host may have at most 4,096 VMs, and where quotas are checked |
| [drain.md](drain.md) | What a drained host changes, and who need not know |
| [console.md](console.md) | A page for the wall that never looks fine when it knows nothing; search without an index |

| Checking | |
|---|---|
| [checker-design.md](checker-design.md) | A checker that knows only the outside |
| [newcomer.md](newcomer.md) | What newcomers stumbled on: in the guide a stranded host and advice that misled, in the code its names and its largest package |
| [checker-corrections.md](checker-corrections.md) | Every change to a check that had failed, and its review |
| [judge-static.md](judge-static.md) | A cut-off host is compared with what it last did; canaries that hid a fault |
| [judge-new-words.md](judge-new-words.md) | How the judge reads the promises' new words, and what the kept traces show |
| [judge-no-fork.md](judge-no-fork.md) | Snapshots without a file system that has them, and a record with two histories |
| [every-state.md](every-state.md) | A search of every state of a small cluster, with the real routing code; the five faults that it found |
| [planted-bugs.md](planted-bugs.md) | The checks can fail |
| [direct-tests.md](direct-tests.md) | Tests for each core package, how many mutations they kill, and four faults that they found |
| [real-packets.md](real-packets.md) | The Linux data plane from outside: three findings, and four tests that were wrong |
| [routing-review.md](routing-review.md) | Six bugs that a fresh reading found |
| [operations-review.md](operations-review.md) | Seven more, in overrides, restores, disks and answers; and what is still in doubt |
| [restarts-in-a-halt.md](restarts-in-a-halt.md) | Why restarted hosts became ready during a halt, and who vouches for a restarted majority when no reflector runs |
| [hidden-rollbacks.md](hidden-rollbacks.md) | Why a checkpoint names its Raft term, and when a server that kept running waits for the hosts |
| [skipped-terms.md](skipped-terms.md) | A rollback test that lost nothing, three real faults in the start-up check, and why it needs 2.5 s and a reflector |
| [whose-check.md](whose-check.md) | Three more ways past the check for a rollback, and whose check a write needs |
| [rollback.md](rollback.md) | How hosts prove that every server's disk went back, and which ids a state that may have gone back can issue |
| [linux-review.md](linux-review.md) | One IPv6 address that took every host down, and three ways into another tenant |
| [stopped-vms.md](stopped-vms.md) | Five ways to reach a stopped VM, and how they were closed |
| [outside-check.md](outside-check.md) | Four bugs that a check from outside found, why ours had not, and the holes and fences that mend them |
| [waits-that-add-up.md](waits-that-add-up.md) | Two random seeds that failed, a wait with no bound, and timers that came to more than 3 s |
| [spilled-holes.md](spilled-holes.md) | A cap of 256 that broke `converged`, and how to name any number of stops without a storm |
| [absent-hosts.md](absent-hosts.md) | One decision in the log on whom a wait leaves out, and why it takes no seq |
| [down-before.md](down-before.md) | Deaths that a returning host heard of too late, and true news from a reflector that was not sound |
| [rare-seeds.md](rare-seeds.md) | Five failures in 600,000 runs, and a `wait=converged` that answered too soon |
| [checks-of-the-new-core.md](checks-of-the-new-core.md) | Every check after the tombstones, and two seeds that failed |
| [last-checks.md](last-checks.md) | Four more faults from outside, what a review of their fixes found, and three checks that still fail |
| [failures-in-ci.md](failures-in-ci.md) | A large frame that was taken for silence, a heap that was counted twice, and a shorter CI |
| [which-rules-are-needed.md](which-rules-are-needed.md) | Rules of liveness switched off one at a time: one did harm, and the cases for the others found two bugs |
| [bench-measuring.md](bench-measuring.md) | Timing every change on every host |
| [lab-processes.md](lab-processes.md), [lab-cuts-and-addresses.md](lab-cuts-and-addresses.md) | Thousands of processes, and cuts between them |
| [edge-faults.md](edge-faults.md) | Edges in the judge and the simulator, and what a cut means with pods |
| [starved-region.md](starved-region.md) | The work with which a large fleet answered delay, what now bounds it, and what does not |
| [thin-hosts.md](thin-hosts.md) | 40,000 hosts on one machine, and what that hides; delay without netem |
| [lab-namespaces.md](lab-namespaces.md), [lab-ports.md](lab-ports.md) | A lab for real packets that leaves nothing behind; why its ports are not moved |
| [measures-that-hid-faults.md](measures-that-hid-faults.md) | A missed deadline fails a benchmark, and an audit whose recorder fell behind is void |
| [packages.md](packages.md) | A package that restarts nothing, and what only a real systemd showed |
