# Draining a host

A host that was being emptied for planned work still took new VMs, and once it was off the cluster was degraded.
A drain is now one bit in the intent, and a drained host with no VMs that is not up is counted apart.
No measurement decided this; the options below were reasoned.

| Question | Choice | Why not the other |
|---|---|---|
| Do hosts and reflectors hear of it? | No | Nothing in routing depends on it, and a change of a host wakes the whole fleet |
| Does it take a seq, as a limit does not? | Yes, with an empty change | An orchestrator that watches the changes must learn of it, and `wait=converged` then needs no special case |
| Where is the bit? | In a set of hosts | Snapshots share the list of hosts, so each op of a batch would have copied all 40,000 |
| Is `drained` a host's `state`? | Only in counts and in the fleet | A program that waits for `down` before it works on the machine keeps working. Alerts read the counts, so no rule had to change |
| When does a host stop counting? | Once it is empty too | A drained host that dies with VMs is an outage |

A drained host is a note in `perch status` for as long as it is drained, so that it is not forgotten.
`GET /v1/hosts/{host}/vms` came with it: the host's own summary needs the host to be up, and `perch vm list --host` reads every VM of every tenant.

The first version left drained hosts out of all of the diagnosis. That would also have hidden one that runs an old release, which is the likeliest to miss an upgrade.
