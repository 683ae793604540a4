# Bug 1263: hosts stay on slow edges while a large frame trickles in

State: partly fixed. A host whose own link is briefly slow now catches up late

Found by a tester (core-1).

## How it showed

With all of a pod's edges at 10 Mbit/s and the direct paths fast, 15 hosts that lacked 2 MB of groups caught up after 18.1, 21.9 and 24.6 s. With the edges killed they took 1.3 s at most. The machine was crowded in all runs.

## Cause

`Speaker.Arriving` started the session's round trip afresh for each TLS record of an unfinished frame. So a link that carries 16 kB a second was never slow.

## Fix

A host measures how fast a frame comes in. It falls back after 1.1 s and the reflector's lag if the frame would not be whole within 3 s, and after 3 s in any case. All edges share that time.

It tries another edge 200 ms before it would fall back, and again whenever falling back has brought nothing for 300 ms.
The narrow link may be the host's own. So it ends the session that it leaves, leaves each edge only once, and keeps a direct session until no long frame has come for 5 s.
Nor does a host that is behind go back to the edge that it prefers, which sent a second copy in 87a1b11d too.

A first fix, fc927482, gave every frame 1.1 s, and tried the other edges first. Each sent a copy. A tester (edge-3) showed that a host behind its own link of 11 Mbit/s then needed up to 5.2 s, in place of 1.9 s.
A second, fcbc9ff4, tried no other edge. One narrow edge then made its hosts fall back, and a restarted host that reached no reflector stayed on it for 9.7 s.

Two simpler rules made `slow-edges-delay-no-catch-up` late. To try every edge as soon as a frame is late put the direct dials off: 3.2 s. To let the second edge have the rest of the 3 s took 4.4 s.

We had feared that a pod which fetches whole tables through healthy edges would fall back together. By reading it does not: a reflector gives an edge only 32 MB at a time, or what that has passed on in 300 ms, and a host that waits for its turn gets keepalives.

## What is left

A tester gave three hosts that reach only edges links of 5 Mbit/s for 1.3 s, and then 11. Seven of nine caught up after 3.9 to 6.8 s, the worst at a load average of 134. With 87a1b11d all took 2.6 to 3.0 s.
When the host must choose, that run is the same to it as one with a narrow edge. The rule stays, since a narrow edge has no bound on its delay, and this costs only the copies that were begun.
To go on from the byte that it has reached would end it, and the protocol cannot ask for that.

`TestAHostWhoseLinkIsBrieflySlowKeepsItsFrame` is expected to fail, and so is `routing/briefly-slow-host-catches-up`.

## Test

`TestAHostLeavesEdgesOnWhichALargeFrameTricklesIn` and `TestAHostWaitsForAFrameThatWillComeInTime`.
`TestOneNarrowEdgeMakesNoHostFallBack`, which fcbc9ff4 had dropped, is back. It, `TestAHostFindsItsOneFastEdgeWithNoDirectSession` and `TestALateFrameIsAskedOfOneEdgeAtATimeAndOfEachOnce` fail on that commit's rule.
The last replaces a test that no other edge is asked, and keeps its purpose: one copy at a time. `TestASecondEdgePutsFallingBackOffByOneTrial` bounds the cost.

These scripts of `checks/routing` ran at load averages of 180 to 290:

| Script | The last host caught up after |
|---|---|
| `host-with-no-reflector-stays-on-a-narrow-edge` | 2.1 s |
| `narrow-host-in-a-pod-catches-up` | 2.1 s, with one copy for each host |
| `slow-edges-delay-no-catch-up` | 2.9, **3.2** and 3.0 s. Beside those runs, fcbc9ff4's rule took **3.9**, **3.5** and 2.9 s |

## Cost

A host whose own link needs over 3 s for a frame dials a reflector to no purpose, and begins the frame again. If that lasts it is late either way, and now by about a second more.
If every edge is narrow, a host that has standbys falls back later by the second edge's trial. With no reflector in reach it stays on the last edge that it tries, which may be the narrowest.
A backlog of many small frames gives no such forecast, so the host falls back only after 3 s.
