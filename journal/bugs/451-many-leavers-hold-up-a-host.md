# Bug 451: stopping thousands of a Linux host's VMs at once holds up its other changes

State: fixed

## How it showed

Found by the tester of the API and of Linux. With the limit of VMs for a host raised, batches stopped 2,000 VMs of one host, and in a second run 3,000. The host became headless, and another tenant's move took 4.6 and 7.5 s to reach its kernel.
That breaks D4, D50 and D51. No packet to a VM that stayed was lost. Within the default limit, 990 VMs that moved away held a move up for 1.7 s, and the host stayed up.

The machine's load average was 200 to 300, which may explain a part. But the agent itself used 13.5 s of processor time in the run with 3,000, which includes 5 s of the script's moves.

## Cause

One plan unwires all ports that are no longer wanted (`compareWirings` in `internal/mirror/plan.go`), and later changes wait for it. [Bug 260](260-many-ports-hold-up-a-host.md) bounded only the wiring.
Each port takes one nftables transaction and several netlink calls.

## Fix

The eBPF data plane took the cause away, and nobody had measured again. To unwire a port is now five deletions from maps, with no netlink call.
One plan still unwires them all, as a stopped VM must not send.

`VMS=2000 STOP=1 checks/run many-vms-that-leave` passed its one run, at a load average of over 100. The host stayed up, and followed another tenant's move in 0.1 s. Its agent worked for 0.5 s.

## Test

The expected failure counted the ports of one plan, and so asked for a cure that would let stopped VMs send. `TestACrowdOfPortsIsUnwiredInAMoment` takes its place:
it unwires 3,000 ports in a real kernel, with no netlink socket and within 3 s. `TestACrowdOfPortsIsUnwiredInOnePlan` has the order.

## Cost

None.
