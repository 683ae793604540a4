# Keeping tenants apart in Linux

## Problem

Rules and tables alone let the right packets through, and many wrong ones. The stand-in does only what it is written to do. A kernel
also answers ARP, sends ICMP errors, tracks connections and puts fragments together, all with one set of addresses.

## ICMP errors

A host routes an error by its main table. So an error about a tenant's packet goes to the VM's address in the *underlay*, and quotes the packet.

| Option | |
|---|---|
| Drop them on the way out | Nothing tells them from the host's own errors, short of `fwmark_reflect`, which is global |
| Drop big packets on the way in | nftables cannot see the segment size of an offloaded packet, so it would drop good ones |
| **Leave no cause** | Drop a TTL of 1 and IP options first. Use `blackhole`, never `unreachable`. Lock each route's MTU at its largest |

The first two were only reasoned about. The third has a pleasant result: a guest with the wrong MTU is slow, and not cut off.
Two causes were not on our list: a VM that sends to its own address earns a redirect, and a lone fragment for the host's address
is queued before the input hook, and times out with an error.

## Relaying once

The stand-in has a bit in the header. The kernel's tunnel has none to spare, and the inner TTL is the VM's to choose. A second set of
routes for relayed packets would double 250 MiB. So the filter marks a packet with the host that it came from, and rewrites the outer
source port of one that goes out again. Only relayed packets pay for that.

**Wrong guess:** that this would work in a user namespace, as all else does. The kernel refuses to let nftables rewrite packets there,
on purpose. We accept that: the Linux data plane and its tests need the machine's own root, and the check at the start says so. At first it blamed missing
modules, since our socket option made the library misread the kernel's answer.

## Cost

`go test ./internal/kernel -run - -bench Stream -benchtime 100x`: one TCP stream, with 30 VMs on each host, by turns with and without the filter.

In eleven runs on a busy machine it kept 84% to 97%, and 92% in the median. With no filter on either side, three runs gave 97% to 102%.
Against the least tunnel made by hand, `bench/linux throughput` gave 92% for TCP and 82% for datagrams of 64 bytes. That meets the
aim of 90% for a stream, with little to spare.

`perf` on the first of these put `fib_rules_lookup` at 5.7% of all samples, and the filter, which only half the packets passed, at 1.7%.
Linux tries rules one by one, there are three for each VM and its tenant, and even the host's own packets pass them all. A `goto` could skip
them, but would also skip an operator's rules with those priorities, so we have not done it. A host with hundreds of VMs will want it.

## What the checks found

- Each of the 28 lines that drop, untrack or mark was taken out in turn. For five, no test failed: the check of the source address,
  which the rules also make; the host's way into the tunnel; and three for IPv6. Each has a test now.
- Linux deletes the first rule that has *at least* what a request names. Sweeping away a stray `priority 103 blackhole` deleted the tunnel's
  dead end instead, and left the stray.
- A change to a device's sysctl is announced in nobody's name, so the watch took our own set-up for drift. It now looks at the value.
  Notices of our other changes are dropped in the kernel, by a socket filter on the sender's id.
- The filter was first installed once the agent had caught up. Until then the VMs of a host that had just booted could reach it.
  Where the kernel carries no tenant, it is now installed at once.
- A VM that asks for its gateway before its port is wired would wait a second to ask again. Wiring sends a gratuitous ARP.
