# A limit of VMs on each host, and quotas

One tenant could take a host down for all others, by starting more VMs with no port than the host can report.
Now the replicated state refuses a VM beyond a limit for each host (1,000 unless an admin sets it, and never over 4,096) or beyond its tenant's quota.
With 8,300 such starts the host was called down; with the highest limit 4,095 were saved, and another tenant's VM on that host was still reached.

## How it showed

A lab of 3 hosts with `--dataplane linux`, with the lab's hypervisor stopped by SIGSTOP so that no port comes. Tenant red has a VM on host-1, and
blue starts 8,300 there in batches. 18 s later: `perch host list`, and `perch ping red a --from host-2`.

| | Starts saved | host-1 | Red's VM |
|---|--:|---|---|
| 8e48481 | 8,300 | down | no route |
| With `perch limit host 4096` | 4,095; the other 4,205 got `host_full` | up | delivered |

A host names its VMs that have no port in one message, of at most 8,192. With more it cannot confirm later changes, and a host that confirms nothing for 10 s is called down.

## The choices

None of these is a matter of speed, so only the chosen option was built.

| Question | Chosen | Instead of |
|---|---|---|
| Where to check | As the log is applied | In the server that takes the request. Three servers could each admit the last VM |
| Where the setting lives | In the replicated state, so in snapshots and backups | A flag. Servers with different flags would apply the same log differently |
| The highest limit | 4,096, half of what a host can report. A constant in `intent/limits.go` fails to compile if that changes | 8,192, which leaves no slack |
| The limit for each host | One number for all | A number for each. What a host can really run is the scheduler's business; this limit protects the network |
| A tenant's quota | None until an admin sets one | A default, which would be wrong for most of 300 tenants of very different sizes |
| How it is written | As an op, with an idempotency key | A plain `PUT`. The client sends a write to a second server when the first is slow, and the late copy could undo a newer setting |
| Admission | Skipped | Counted against the tenant, whose flood would then refuse the quota that is meant to end it |

## What it changed elsewhere

- A tenant's token was allowed every op that named its tenant, except two. `set_quota` names a tenant, so a tenant could have raised its own quota in a batch. The rule now lists the three ops that are allowed.
- `perch check` and `perch bench` call a 409 that nothing explains a fault. They accept `host_full` only if the record allows 1,000 VMs on that host, and never `over_quota`.
- The test that fills a /16 on one host lifts the limit, since it is about addresses.
