# Loading 140,000 routes into Linux

## Problem

A host with VMs of 30 tenants in a fleet of 4,000 needs 120,000 blocks and some 20,000 exceptions. Nearly each has a next hop of its
own, as the tenant's id is part of it. The trial by hand had loaded 123,000 routes in 1.8 s. But with distinct hosts, `ip -batch` took
3.15 s for only 12,000. Linux shares equal next hops through a hash table, whose key has the device and the metric but not the
encapsulation. All of ours fell in one bucket. With a different metric for each, the same 12,000 took 0.13 s.

## Options

`go test ./internal/kernel -run - -bench Options -benchtime 1x` at 3e39b88, which has the losers. One run each, on 32 cores that were
busy with other work. Memory is the growth of the whole machine's `SUnreclaim` and `Percpu`, so it is rough.

| | To load 140,010 | One move | Kernel memory |
|---|---|---|---|
| One metric a layer | given up after 5 s, at 15,744 | | |
| Nexthop objects | 1,394 ms | 0.011 ms | 245 MiB |
| A varied metric, one request a call | 1,303 ms | 0.007 ms | 250 MiB |
| **A varied metric, 128 requests a call** | **835 ms** | 0.009 ms | 250 MiB |

Nexthop objects were the obvious answer, and gain nothing: hardly any is shared. They need ids and counts of their users. And to delete
one that a route still uses took 4.1 ms, as Linux walks every table. Deleting the tunnel would do so 120,000 times, under a lock that the
whole machine shares; we did not dare to measure that. Without them it takes 335 ms.

## Choice

The metric's first digit is the layer, and the rest is a hash of tenant and prefix. It must not depend on the host, as a route can be replaced
in one step only by one with the same metric.

`-bench FullSize -benchtime 1x`, two runs: a further tenant takes 27 and 29 ms, which its first VM on a host waits for. Wiring a port takes
under 1 ms. Reading everything back took 420 and 456 ms. Not copying each attribute brought a later pair from 494 to 370 ms.

## The library

We meant to use vishvananda/netlink v1.3.1. It cannot make a GPE device or read `encap ip`, and sends one request at a time. So messages are
built with mdlayher/netlink, which google/nftables brings anyway. Linking those two costs an idle stand-in next to nothing: the median
private memory in a lab of 40 hosts was 1,944 KiB at a2307b3 and 1,956 KiB at 6e0e5d7 (`Private_*` in `/proc/PID/smaps_rollup`).

## Not solved

The memory: 1.8 KiB a route, of which by the kernel's structures most is caches for each processor. Sharing next hops among tenants would
need the id to come from somewhere other than the route.
