# Bug 260: hundreds of VMs that came to one Linux host at once held up every other change there

State: fixed, for other changes. On a machine that lacks processors the last of such a crowd was itself reached after over 3 s, which is [bug P8](P8-no-deadline-without-processors.md)

Found by the tester of routing.

## How it showed

One batch moved 900 VMs to a host that had their ports. Its kernel followed another tenant's move after 9.4 s, and 9.0 s in a second run, where 3 s are promised. The healthy host was called headless.
With 600 VMs it took 7.0 s, and with 300 0.9 s. A host may have 1,000.

## Cause

The agent does one plan at a time, and a plan wired every port that was due. For each port it also moved Linux's rule for local addresses, which lists the rules of all ports twice.

## Fix

- That rule is moved once for all the ports of a plan: after they have their rules, and before any of them is opened.
- A plan wires at most 32 ports, and the next follows at once with whatever has changed meanwhile. Tenants take turns, so one VM does not wait for another tenant's hundreds.
  A VM that waits is as one whose port has not come: its address drops, and it is not announced.

Ports are still unwired all in one plan, since a host must not confirm a stop while the VM can send. `BenchmarkCrowd` in `internal/kernel` unwired 1,000 in 1.1 and 2.0 s, on a busy machine.

## Test

`TestTheLocalRuleIsMovedOnceForManyPorts` counts the moves in a real kernel. `TestACrowdOfPortsHoldsUpNoOtherChange` and `TestTenantsTakeTurnsToHavePortsWired` count plans and steps.

These are all the runs of `checks/run many-vms-at-once`, with 900 VMs. The machine's load average was 120 to 250, and its namespaces share one lock for routes and rules:

| | Another tenant's move | All 900 reached | The host |
|---|--:|--:|---|
| Without the fix | 15.3 s | 20.4 s | headless |
| 64 ports in a plan | 0.4 s | 1.1 s | up |
| The same, while other labs loaded 600,000 routes | 4.9 s | 18.5 s | headless |
| 32 ports in a plan | 0.5 s | 6.2 s | up |
| The same, a second run | 0.2 s | 1.7 s | up |

The script also wants all 900 reached in 3 s, so it failed in the third run and the fourth. The third is why a plan has 32 ports. How soon the whole crowd is reached goes by how busy the machine is:
in one run of `BenchmarkCrowd`, 1,000 ports took 1.5 s of processor time and 10.9 s by the clock. It has not been run on a quiet machine.

## Cost

While a crowd is being wired, the host reports the rest of it as VMs that have no port.

## Second reading

With real packets, and 900 VMs that one batch with `wait=converged` moved to one host. The load average was about 200, and up to three such labs shared the kernel.

- Of 100 VMs that were probed, none lost a packet when the agent was killed and restarted (2 runs), or when a setting of every port was changed (1 run).
- In 11 runs that noted each op's status, the 5 whose batch got 200 reached all 100 at once. The other 6 got 202 when the wait ran out, and reached them 0.5 to 7.9 s later still. **So the crowd itself can miss the 3 s on a crowded machine.**
- **One run is not explained.** Its batch got 200, and none of the 100 was reached in 20 s. It did not note the ops' statuses, so they may all have been refused. The logs show nothing, and it did not repeat in those 11.

## With the eBPF data plane

On Linux 7.3, one run of the script reached all 900 VMs in 0.7 s, and followed the other move in 0.1 s. [24 more batches](../leads.md#tried-again-and-not-seen) each converged within 2 s, on a crowded machine.
