# Bug 1263: hosts stay on slow edges while a large frame trickles in

State: open

Found by a tester (core-1).

## How it showed

With all of a pod's edges at 10 Mbit/s and the direct paths fast, 15 hosts that lacked 2 MB of groups caught up after 18.1, 21.9 and 24.6 s. With the edges killed they took 1.3 s at most. The machine was crowded in all runs.

## Cause

`Speaker.Arriving` starts the session's round trip afresh for each TLS record of an unfinished frame. So a link that carries 16 kB a second is never slow.

## Left to try

Let a frame excuse the echo only for a bounded time, then dial direct, and keep the edge's session until the direct one has delivered.
That was not built, since whole tables of 10 MB take as long through healthy edges of a large pod, and its hosts would then all fall back together. It needs a run with thin hosts.

## Test

`TestAHostLeavesEdgesOnWhichALargeFrameTricklesIn` is expected to fail, and so is `checks/routing/slow-edges-delay-no-catch-up`.
