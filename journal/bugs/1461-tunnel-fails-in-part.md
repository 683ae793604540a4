# Bug 1461: a tunnel that fails between some hosts, or for large packets, is not noticed

State: fixed

Found by reading the documents' limits (U2).

## How it showed

One host's firewall dropped the tunnel's packets from one other host. A third dropped only those of 1,500 bytes. For a minute status named neither.

## Cause

Any answer cleared a host's self-check, and its pings were small.

## Fix

From level 12, each round also sends a random host a ping that fills 1,500 bytes, or the route's MTU if that is less. Until that host answers one, it gets a small and a large ping in every round.
After 14 rounds status names the pair, as `hosts_cut_apart` or `large_packets_lost`, unless the other host has found a fault in itself. With the first, a wait for a VM on the host that found it gets 202.

## Cost

Each host sends two large pings a second, and echoes as many. In a large fleet a fault of a single pair is found late, and [shows only at times](../../docs/troubleshooting.md#what-a-host-checks-by-itself).

## Test

`TestATunnelThatFailsInPartIsNamed` in `harness/traffic`, and `TestFaultsTowardsSomeHostsAreFoundAndALossyLinkIsNone`.
