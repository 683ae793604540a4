# Bug 622: a host with many VMs is called down while it takes over from release 9c4be32

State: fixed

Found by the developer of the eBPF data plane, as a doubt, and shown in its [second reading](../ebpf-plane.md#second-reading).

## How it showed

Stock kernels take [up to 40 ms to attach the program](501-tcx-waits-for-each-port.md) to a port. A build that slept 1 s in each attachment stood in for a host with 25 times its 4 ports.
Its agent was ready after 5.3 s, and `TestAHostGoesOverFromThePreviousReleaseAndBackWithNoLoss` lost about 3,000 of 15,000 pings in each of five pairs.

## Cause

The agent was not ready until every wired port had the program. Likewise, each change waited while a plan wired 32 new ports.

## Fix

The last release has a tc filter on each port, whose program Linux replaces without waiting. The takeover puts ours there, and the ports move to tcx later, a few each second.
A plan now stops wiring after 250 ms, and leaves the rest to the next.

The first idea was to have the kernel echo pings meanwhile. That cannot work: hosts of the last release ask for no echo.
The first version of this fix failed as badly, since `Setup` and the first poll still attached four programs. They now attach only the tunnel's.
In the next, a poll could attach two, and one run of two missed a move's deadline. A poll that has used up its time now leaves the teardown to a later one.

The cost: until a port has moved, filters behind that one are skipped, such as libvirt's limit. And going back before then lost one packet in each of two pairs, in one of four tries.

## Test

With the same sleep the agent was ready after 1.1 s, and no ping was lost, in one run of two takeovers. No real host with 100 VMs on a stock kernel was tried.
`TestATakeoverWaitsForNoPortsAttachment` failed before and passes now, on Linux 7.3 and 6.12. `TestWiringEndsWhenItsTimeIsUp` and `TestPortsForWhichThereWasNoTimeAreWiredNext` cover the plans.

The takeover from 9c4be32 has since been removed, with its tests.
