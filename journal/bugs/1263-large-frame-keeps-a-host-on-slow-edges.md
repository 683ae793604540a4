# Bug 1263: hosts stay on slow edges while a large frame trickles in

State: fixed

Found by a tester (core-1).

## How it showed

With all of a pod's edges at 10 Mbit/s and the direct paths fast, 15 hosts that lacked 2 MB of groups caught up after 18.1, 21.9 and 24.6 s. With the edges killed they took 1.3 s at most. The machine was crowded in all runs.

## Cause

`Speaker.Arriving` started the session's round trip afresh for each TLS record of an unfinished frame. So a link that carries 16 kB a second was never slow.

## Fix

A host measures how fast a frame comes in. It falls back after 1.1 s and the reflector's lag if the frame would not be whole within 3 s, and after 3 s in any case. All edges share that time.

The narrow link may be the host's own. So a late frame moves the feed only to a direct session, and the host keeps that until no long frame has come for 5 s.
Nor does a host that is behind go back to the edge that it prefers, which sent a second copy in 87a1b11d too.

A first fix, fc927482, gave every frame 1.1 s, and tried the other edges first. Each sent a copy. A tester (edge-3) showed that a host behind its own link of 11 Mbit/s then needed up to 5.2 s, in place of 1.9 s.

We had feared that a pod which fetches whole tables through healthy edges would fall back together. By reading it does not: a reflector gives an edge only 32 MB at a time, or what that has passed on in 300 ms, and a host that waits for its turn gets keepalives.

## Test

`TestAHostLeavesEdgesOnWhichALargeFrameTricklesIn`, `TestALateFrameIsAskedOfNoOtherEdge` and `TestAHostWaitsForAFrameThatWillComeInTime`.
On a crowded machine, the hosts of `checks/routing/slow-edges-delay-no-catch-up` caught up after 1.4 to 2.7 s in one run, and those of `checks/routing/narrow-host-in-a-pod-catches-up` after 1.7 to 2.1 s in three.

## Cost

A host whose own link needs over 3 s for a frame dials a reflector to no purpose, and begins the frame again. It is late either way, and now by about a second more.
A backlog of many small frames gives no such forecast, so the host falls back only after 3 s.
