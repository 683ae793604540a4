# Bug 1902: a tunnel that fails between two racks is in no metric, so no alert fires

State: fixed

Found by a tester, with real packets, at fed3fe0a.

## How it showed

UDP 4790 was dropped between two pairs of hosts. After 25 s no packet passed, and status had `hosts_cut_apart`. No metric of faults had changed, though D81 has what a host finds in the metrics.

## Cause

The metrics counted a host's own fault, and not what it had found about single peers.

## Fix

`perch_tunnel_paths_failing` counts both kinds of those, and the alert `PerchTunnelPathsFailing` reads it.

## What it cost

Two more series for each control server.

## Test

`TestATunnelThatFailsBetweenSomeHostsIsInTheMetrics` fails without the fix. So does `routing/hosts-cut-apart-show-in-a-metric`. `deploy/prometheus/alerts_test.yml` has the alert.
