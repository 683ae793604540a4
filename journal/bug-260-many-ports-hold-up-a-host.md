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
- A plan wires at most 64 ports, and the next follows at once with whatever has changed meanwhile. Tenants take turns, so one VM does not wait for another tenant's hundreds.
  A VM that waits is as one whose port has not come: its address drops, and it is not announced.

Ports are still unwired all in one plan, since a host must not confirm a stop while the VM can send. `BenchmarkCrowd` in `internal/kernel` unwired 1,000 in 1.1 s, on a busy machine.

## Test

`TestTheLocalRuleIsMovedOnceForManyPorts` counts the moves in a real kernel. `TestACrowdOfPortsHoldsUpNoOtherChange` and `TestTenantsTakeTurnsToHavePortsWired` count plans and steps.

On a busier machine `checks/run many-vms-at-once` took 15.3 s without the fix. With it, it prints: "900 VMs were all reached 1.1 s after their move. Their host took up to 0.4 s to follow another tenant's move, and was up."

## Cost

While a crowd is being wired, the host reports the rest of it as VMs that have no port.
