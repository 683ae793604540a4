# Bug 1263: hosts stay on slow edges while a large frame trickles in

State: fixed

Found by a tester (core-1).

## How it showed

With all of a pod's edges at 10 Mbit/s and the direct paths fast, 15 hosts that lacked 2 MB of groups caught up after 18.1, 21.9 and 24.6 s. With the edges killed they took 1.3 s at most. The machine was crowded in all runs.

## Cause

`Speaker.Arriving` started the session's round trip afresh for each TLS record of an unfinished frame. So a link that carries 16 kB a second was never slow.

## Fix

Long frames through edges have 1.1 s and the reflector's lag, as an echo has. All edges share that time, since a host that is behind asks each in turn. The host then falls back.

The narrow link may be the host's own. So it keeps that direct session until no long frame has come for 5 s, or each move would begin the frame again.

We had feared that a pod which fetches whole tables through healthy edges would fall back together. By reading it does not: a reflector gives an edge only 32 MB at a time, or what that has passed on in 300 ms, and a host that waits for its turn gets keepalives.

## Test

`TestAHostLeavesEdgesOnWhichALargeFrameTricklesIn`, and `TestOneNarrowEdgeMakesNoHostFallBack`. In `checks/routing/slow-edges-delay-no-catch-up` the hosts now caught up after 1.7 to 2.5 s, in one run at a load average of 132.

## Cost

A host whose own link is narrow, or that lacks processor time, dials a reflector to no purpose, and loses what it had of the frame.
