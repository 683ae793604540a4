# Bug 501: on stock kernels, ports that appear at once are wired one RCU grace period apart

State: open

Found by the tester of the eBPF data plane, in a benchmark on Linux 6.18. The plane's developer saw it on 6.12 at the same time.

## How it showed

A tenant's first port, with 4,000 routes, took 32 to 43 ms on Linux 6.18, and 4 ms on the 7.3 on which the plane was written. The target was 10 ms.
At that pace, the last of about a hundred taps that appear at the same moment misses the 3 s of promise D50. On Linux 6.12 in QEMU, 200 ports took 3.1 s. Release 9c4be32 wired a port in under 3 ms.

## Cause

On those kernels, attaching a device's first tcx program waits for an RCU grace period, and holds the lock on all devices meanwhile. So attaching in parallel would gain nothing.

## Fix

None. A tc filter was tried in a test, and not in the agent: with it, those 200 ports took 0.54 s. But it needs an ingress qdisc, and `tc qdisc add ... ingress` on such a port then failed with "Exclusivity flag on".
libvirt deletes and adds that qdisc to set a rate limit, just as a port appears. So, by reasoning, the filter would now and then make a VM's start fail, or be deleted under a wired VM. That is worse than a late port.

The agent attaches the program as soon as a port is up, so a tap that is made before its VM moves there, as in a live migration, costs the move nothing.
Expedited grace periods shorten the wait. On Linux 6.12 in QEMU with an emulated processor, one run of `bench/linux/tables` each gave a median of 14.8 ms for a port, and 3.5 ms after `echo 1 >/sys/kernel/rcu_expedited`.

## Test

`TestHundredsOfNewPortsAreWiredInTime` is expected to fail where `TestOnAnOlderStockKernel` runs it. `bench/linux/tables` prints the time.
