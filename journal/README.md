# Journal

One entry for each key decision: the problem and how it showed, the options with their numbers, the choice, and what
failed or was guessed wrong. An option that lost names the commit that still has it.

| Routing | |
|---|---|
| [table-rule.md](table-rule.md) | A cursor with a layer on top; make before break; how owed routes avoid a storm |
| [liveness.md](liveness.md) | Reflectors pass on only whom they hear themselves |
| [blocks.md](blocks.md), [shares.md](shares.md) | Blocks against one route a VM, and how many shares |
| [overtaking.md](overtaking.md) | Feed in order, or let routes pass a slow host |
| [late-ports.md](late-ports.md) | A port that is slow or never comes holds up no other change, and its own wait is exact |
| [standbys.md](standbys.md) | Cursors with alerts, or a slow copy of the feed |
| [mirror.md](mirror.md) | The kernel gets a difference, in one order; what a restart must not forget |
| [kernel-filter.md](kernel-filter.md) | Keeping tenants apart in Linux: no ICMP, one relay, and what root is needed for |
| [fence.md](fence.md) | A flushed filter closes the tunnel; why it does not close the host |

| Speed | |
|---|---|
| [baseline.md](baseline.md) | The commit that later ones are measured against |
| [fan-out.md](fan-out.md) | What waking a host costs, and the rolling round |
| [overload-collapse.md](overload-collapse.md) | The worst bug so far, and its six causes |
| [cold-start.md](cold-start.md) | 4,000 empty hosts, from 7 s to under 3; three lines for freight |
| [reflector-memory.md](reflector-memory.md) | A buffer in TLS that never shrinks, and what else grows |
| [many-machines.md](many-machines.md) | What only separate machines showed |
| [reconnect-storm.md](reconnect-storm.md) | Handshakes that starve a reflector's loop, and what damps them |
| [tenfold.md](tenfold.md) | The tail at ten times the rate is a full machine; why a killed reflector costs what it does |
| [tail.md](tail.md) | Three causes of late changes on separate machines, and a pace that failed |
| [monitoring.md](monitoring.md) | Time to last host in production, metrics from a small agent, and a leader that hands over |
| [admission.md](admission.md) | Writes are paced by what hosts confirm |
| [kernel-routes.md](kernel-routes.md) | 140,000 routes in Linux: a hash that ignores the tunnel; nexthop objects; batches |

| Storage | |
|---|---|
| [store-guard.md](store-guard.md) | Surviving an old or empty disk |
| [epochs.md](epochs.md) | Restores and overrides go forward; damage, or only an old disk? |
| [copied-disks.md](copied-disks.md) | Old disks on reflectors and servers at once; what can be told apart, and what cannot |
| [handshake-collapse.md](handshake-collapse.md) | Why starved servers never found each other again |
| [store-members.md](store-members.md) | Changing the members, when disks and rosters may go back |
| [store-failover.md](store-failover.md) | Losing the leader |
| [store-log.md](store-log.md) | Why the log on disk is our own |
| [intent-state.md](intent-state.md) | A state machine that never makes a write wait |
| [tokens.md](tokens.md) | Tokens on servers that may be behind |
| [history.md](history.md) | One history for reflectors, people and streams |

| Operating | |
|---|---|
| [status.md](status.md) | What "behind" means; finding faults without waking hosts; nodes that run and are wrong |
| [enrolment.md](enrolment.md) | Renewal that keeps the key; repeats of a join; why a freed block needs no quarantine |
| [roster-and-floor.md](roster-and-floor.md) | Why an old roster cannot take a host back; the lobby; three ways to a block's last owner |
| [hostile-hosts.md](hostile-hosts.md) | Seven attacks that worked, and the allowance |
| [console.md](console.md) | A page for the wall that never looks fine when it knows nothing; search without an index |

| Checking | |
|---|---|
| [checker-design.md](checker-design.md) | A checker that knows only the outside |
| [newcomer.md](newcomer.md) | What newcomers stumbled on: in the guide a stranded host and advice that misled, in the code its names and its largest package |
| [checker-corrections.md](checker-corrections.md) | Every change to a check that had failed, and its review |
| [planted-bugs.md](planted-bugs.md) | The checks can fail |
| [real-packets.md](real-packets.md) | The Linux data plane from outside: three findings, and four tests that were wrong |
| [routing-review.md](routing-review.md) | Six bugs that a fresh reading found |
| [operations-review.md](operations-review.md) | Seven more, in overrides, restores, disks and answers; and what is still in doubt |
| [linux-review.md](linux-review.md) | One IPv6 address that took every host down, and three ways into another tenant |
| [stopped-vms.md](stopped-vms.md) | Five ways to reach a stopped VM, and how they were closed |
| [outside-check.md](outside-check.md) | Four bugs that a check from outside found, why ours had not, and the holes and fences that mend them |
| [waits-that-add-up.md](waits-that-add-up.md) | Two random seeds that failed, a wait with no bound, and timers that came to more than 3 s |
| [spilled-holes.md](spilled-holes.md) | A cap of 256 that broke `converged`, and how to name any number of stops without a storm |
| [down-before.md](down-before.md) | Deaths that a returning host heard of too late, and true news from a reflector that was not sound |
| [rare-seeds.md](rare-seeds.md) | Five failures in 600,000 runs, and a `wait=converged` that answered too soon |
| [last-checks.md](last-checks.md) | Four more faults from outside, what a review of their fixes found, and three checks that still fail |
| [which-rules-are-needed.md](which-rules-are-needed.md) | Rules of liveness switched off one at a time: one did harm, and the cases for the others found two bugs |
| [bench-measuring.md](bench-measuring.md) | Timing every change on every host |
| [lab-processes.md](lab-processes.md), [lab-cuts-and-addresses.md](lab-cuts-and-addresses.md) | Thousands of processes, and cuts between them |
| [lab-namespaces.md](lab-namespaces.md), [lab-ports.md](lab-ports.md) | A lab for real packets that leaves nothing behind; why its ports are not moved |
