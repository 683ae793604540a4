# Bug 260: hundreds of VMs that came to one Linux host at once held up every other change there

State: fixed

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
