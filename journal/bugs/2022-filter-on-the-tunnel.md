# Bug 2022: a tc filter at the tunnel's egress took a host's packets, and status exited 0

State: fixed

Found by a tester, with real packets, from a lead. 87a1b11d has it too.

## How it showed

12 s after a filter that redirects was added at the egress of `perch0`, no packet left the host, in three runs of three.

## Cause

The tunnel's egress program handed each packet on to tc filters. The agent looks only at the tunnel's root qdisc, and pings do not pass the device.

## Fix

That program passes each packet itself, so filters there have no effect, with or without an agent. Those at the ingress never had any.

## Test

`TestAFilterOnTheTunnelIsSkipped` fails without the fix. `routing/filter-on-the-tunnel-is-noticed` passes.

## Cost

Another tool's filter there, or its tcx program behind Perch's, no longer sees packets.
