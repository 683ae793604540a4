# Leads that nobody has followed

Each of these was seen or reasoned once, and has no script that shows it. None has been ruled out.
A lead that repeats gets a file in [bugs/](bugs/README.md). The ids are those of the list of bugs that was made at 87a1b11d.

| Id | What was seen | Next step |
|---|---|---|
| U1 | Live hosts were called down while 40,000 hosts started | Two fills of 120,000 VMs on 40,000 thin hosts ended no session, and had no host pinged. Repeat it with real agents, or 1.2 million VMs |
| | A pod of 1,994 thin hosts took about 10 s to fall back on a crowded machine, and hosts were called down. Many dialled two reflectors or three, as their dials are only 200 ms apart | Time it on a quiet machine, with certificates made beforehand |
| U6 | `start-burst` at 40,000 hosts had 800 late changes with no fault. A second run had none | Profile it |
| U18 | The simulator shows it: with round trips of 0.9 s or more between all hosts, a host that becomes headless loses its routes. With 0.76 s it does not. A helper holds a pong that comes after 0.8 s until 1.6 s. Reporting every 200 ms, in place of `nextWait`, passed up to 1.3 s and failed from 1.4 s; the other simulations were not run with that, so it was not kept | Show it with real processes. It needs a bug's file and a test |
| U31, U46, 643 | Recovery took 15.6 s; changes took 17 s after a heal, and 3.27 s in `cuts`. [Run 30](outside-checks.md) had no late change in `cuts`, but such collapses in two other workloads. In one, the reflectors were measured to get under half of their usual processor time | Give the servers and reflectors cores of their own, and repeat it |
| U42 | A cold start on 19 machines had 48 wrong answers | Repeat it with delay on the links |
| U44 | One flow went to two VMs, in starved runs. [In three records](outside-checks.md), 1,156 of 1,266 came with other signs of a host that had not converged | Find one in a run that misses no deadline |
| U60 | With 0.6 s for every sync, a change of a VM's groups got 504 once in six, while moves succeeded | It first waits up to 1 s for a barrier and a rehearsal. Run `slow-disks-fail-no-request` with `CASE=groups` |
| U45 | Servers lost their leader when all reflectors restarted | One run of `no-reflector-left` with 120,000 VMs on 400 hosts had no election. Repeat it with 4,000 hosts on a quiet machine |
| U52 | A trace by address walks its tenant's VMs under the lock that writes need | With 400,000 VMs it took 23 to 40 ms on a crowded machine, which breaks no deadline. Walk a copy |
| M4 | At 4,000 hosts and five servers, 5,164 probes were lost after a loss of power, two emptied disks and a split. The recorder's [bug 1860](bugs/1860-audit-chases-flood-a-host.md) has that symptom | Run `five-servers` with its fix |
| 782 | In one of five runs of the audit's `edges-flicker`, on a crowded machine, a host was absent for 1.4 s | Log when each host falls back. One whose answer misses a thaw may have no time to spare |
| 1001 | Fixed in commits that were lost. Nothing is known of it | None |
| | `devices-come-and-go-during-a-listing` failed one run of two after the fix of bug 1481. A restarted agent still asks Linux once about each port before its first plan | Time `Read` while devices come and go |
| | A VM in no group is tracked, cannot be made `untracked`, and each new flow takes a lock of the whole host. The one loss that was found is [bug 1622](bugs/1622-open-vms-answers-are-dropped.md) | Time an open UPF with many flows |
| | By reading, `countHop` lowers IPv6's hop limit with no `BPF_F_RECOMPUTE_CSUM`, and DHCPv6 gives no NoPrefixAvail for an IA_PD. klibc's ipconfig and connman are untried | A NIC that gives whole checksums; those clients |
| | An interface that passes between two domains of one host could be taken by a late park. By reading, its arrival now gives it a new seq, which ends that park | Script it |
| | Parks and returns of a VM with many prefixes are not weighed. With 16,384 that each have other VMs, a host's plan had 16,385 steps, and took 0.48 s for a park and 0.13 s for a return. A move took one step. A repeated batch pays again for the ops that it has saved | A flood of each |
| | A probe in flight was dropped as its VM moved to the sender's own host, in five records. By reading, the old host drops it on purpose: to relay it back would visit a host twice, which D8 forbids | Script it |
| | In an upgrade from 9c4be32 to 87a1b11d, a host whose agent is away for 5 s is called down, as only the new program echoes pings | None: this release has no sessions with 9c4be32 |
| | Seven batches with a move and a change of groups got 504 on a crowded machine, while restarted hosts were silent. By reading, they wait 2 s for those hosts and 1 s for the fleet, which leaves 1 s for the commits. A script with two hosts that die in turn did not show it | `checks/record/run.sh 12 --faults pods --pods 2 --tangle 8 --seconds 120` |
| | SCTP to an IPv6 prefix's address timed out once the VMs were in groups, and IPv6 SCTP with an MTU of 9,000 stalled for 3 s | Capture it |
| | With the race detector at a load average of some 400, a move beside the flood of `TestABadTrunkEndsAndHarmsNobodyElse` took over 3 s in 3 runs of 20. `mostBulk` counts bytes, so 8 million records can queue ahead of other hosts. That is about 0.5 s of processor time | Bound the records of each trunk |
| | For 1.6 s after a restored server starts, hosts that are long dead are `unknown`, and starts on them get 200. A group that a restore narrows keeps its backup's `seq` | Script them |
| | By reading: a server that is behind does not hold a lone start back for an edit of rules that it lacks, nor the return of a VM that it does not know to be in a group. A gateway's clean stop beside a headless member may spend its 4 s on the first prefix | Script them |
| | By reading: a reflector's stale `groups` file, after going back to 87a1b11d and upgrading again, may bring back bug 1805. An override, or new reflectors, forget deleted groups, and a later restore would not warn | Script them |
| | At load averages of 110 to 860, writes got 504 for seconds after a control server was replaced, and a host with no fault was refused a move | `checks/record/run.sh 101 --faults mixed --pods 2`, on a quiet machine |
| | One of 12 moves with a late port lost 9 packets from a third host | Run it again |
| | By reading: a gateway with another `--prefix` keeps announcing a default gateway's other exits if groups block UDP 7430 between them. A restore may put a gateway back in a prefix whose removal and return it missed | Script them |
| | By reading: a tracked server's `in` is narrowed to another group while its client's host has no agent. Its answers in a flow that exists leave unsettled, and that host passes them by the old rule, though the wait got 200 | Script it |
| | A host with no agent once passed ICMP errors that both states forbid, to a client that had just become tracked. Errors were dropped where one state allows them as related and the other by a rule | Add errors to that table |
| | Once, no IPv6 flow came in by a gateway just after nested prefixes were set | Script it |
| | A parked VM's move that waited for an edit reported an age of 112 ms for 1,113, in 2 runs of 2. `HeldUpMillis` is computed before the wait | Compute it as the command is proposed. It needs a bug's file and a test |
| | No tester has sent packets through the fixes of bugs 1904 to 1909, 2000 to 2004 and 2020 to 2023. By reading: a move hands over no records of departures, which may bring back bug 1906; `Flow.began` keeps the old machine's clock; a `Wire` step while `ensurePorts` yields may unwire a working port; a wait may still last as long as a routine repair waits for Linux | Script them |
| | By reading: a returning gateway stays out of an emptied prefix with servers of 87a1b11d, or if a gateway that it never saw emptied it | Script them |
| | At 5eefee13, ten runs of `checks/record` had no lost write or old read, and three broke availability. With seeds 9102 and 9109 and a slow leader's disk, a trace got 503 after 0.5 s, and with the first some reads did after 2.3 s. With 9108 and a round trip of 150 ms, an election took over 2 s and 29 writes failed | Repeat them on a quiet machine |
| | By a second reader: `TestEveryStepIsSafe` excuses an arrival's old route by the product's own `MovingFrom` | Give it an oracle of its own |
| | `perch0` was moved to another namespace, and was not repaired in 6 s | Script it |

## Tried again, and not seen

| Id | What was seen | The runs that did not show it |
|---|---|---|
| U14 | 55 of 159,129 packets for a prefix were dropped, in the audit's `cuts` with seed 1203 | Its two episodes alone, `--seed 1203 cut-in-two-steps+island-amid-moves`: none of 36,955 with 1,000 hosts, and none of 36,321 with 4,000. Both broke D10, as in bug P5. The whole of `cuts` was not repeated |
| U11 | `TestASlowPort` lost 147 pings in one stressed run | Nine, on a crowded machine |
| | A host's census now has its VMs' groups, and 87a1b11d's does not | `security/restore-keeps-headless-hosts-of-both-releases-reachable`, once at each level |
| | A VM's old port stops getting packets when its new port never appears | That is so in 87a1b11d too, and is meant: a move that has been saved leaves no route to the old host. The last ping was answered 0.09 s after the move, in both releases |
| U43 | A batch's wait got 200, and none of its VMs was reached, once in 12 | 24 batches that each moved 900 VMs, at load averages of 129 to 168. Every op got 200, in 1.5 to 2.0 s, and all 100 probed VMs were reached |
| | `TestDriftIsRepaired` and `TestPortsOutlastAnUpgradeAndTheWayBack` each failed once or twice at a load of over 150 | Nine of each, beside those of U11 |
| | Six probes were dropped at a VM's old host during one move, 0.65 s after a web of cuts began | Script it |
| | On a crowded machine `perch lab up` once had none of 3 hosts up after 60 s, and `site-lost` failed twice as all delayed traffic stopped | Keep the logs; time the delay line |
| | Three scripts of gateways each timed out once under load, after the fixes of bugs 1550 to 1554 | `gateway-with-an-unreachable-route-stays-out` failed 5 of 13 runs by a race in its own set-up, now mended: it waited for a route that the router had, and did not prefer. `gateway-leaves-birds-undo-timer-alone` passed 12 of 12, and `prefix-cuts-no-gateway-from-the-api` 9 of 9, with nine labs on four cores. Its step that had failed took 0.06 to 2.4 s in 25 more tries, and has 5 s. With twelve labs on two cores, the API stopped answering and all three timed out. No log has a withdrawal by the check of ARP |
| | Gateways were untried with IPv6, a dead host or failing control servers | With each server paused or killed in turn, a new prefix was announced, and a gateway with no router left, within 0.3 s. After a host's death all 40 flows passed both ways in both families |
