# Bug 1263: hosts stay on slow edges while a large frame trickles in

State: partly fixed. A host whose own link is briefly slow can still be up to 0.5 s late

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

### A link that is only briefly slow

A tester gave three hosts that reach only edges links of 5 Mbit/s for 1.3 s, and then 11. Seven of nine caught up after 3.9 to 6.8 s, the worst at a load average of 134. With 87a1b11d all took 2.6 to 3.0 s.
One copy's speed does not tell that from a narrow edge, but two copies do. So if the rest of its frame needs under 5 s, the host stays subscribed while it tries another edge, or a direct session with another reflector.
At the new copy's first forecast it ends one session: the old one only if the new copy needs under three quarters of its time. With no forecast within 600 ms, the new one stays.

| `routing/briefly-slow-host-catches-up`, at load averages of 45 to 97 | Restarted hosts | With `CUT=1` |
|---|---|---|
| 87a1b11d | 2.7 s, and one of ten 4.3 s | 2.5 to 3.9 s |
| Before | 3.8 to 4.2 s | 3.1 to 4.9 s |
| After | 2.7 to 2.8 s | |
| After, at load averages of 133 and 183 | 2.6 to **3.2** s | 2.5 to **3.5** s |

## What is left

A direct session takes the place of the one through that reflector's edge. So a host that falls back to its feed's own reflector begins the frame again. That is usual for one that is back from a cut, and such hosts took 3.2 to 3.5 s.
`TestAHostWithOneSessionKeepsItsFrameAsItFallsBack` is expected to fail, and so is the script with `CUT=1`. A frame whose rest needs over 5 s is also begun again, which loses the little that had come.

## Test

`TestAHostLeavesEdgesOnWhichALargeFrameTricklesIn` and `TestAHostWaitsForAFrameThatWillComeInTime`.
`TestOneNarrowEdgeMakesNoHostFallBack`, which fcbc9ff4 had dropped, is back. It, `TestAHostFindsItsOneFastEdgeWithNoDirectSession` and `TestALateFrameIsAskedOfOneEdgeAtATimeAndOfEachOnce` fail on that commit's rule.
The last replaces a test that no other edge is asked, and keeps its purpose: one copy at a time. `TestASecondEdgePutsFallingBackOffByOneTrial` bounds the cost.

`TestAHostWhoseLinkIsBrieflySlowKeepsItsFrame` now has the script's speeds and a deadline, in place of a constant forecast of a minute. `TestAKeptFrameGivesWayToAFasterPath` has the opposite case.

Before frames were kept, these scripts of `checks/routing` ran at load averages of 180 to 290:

| Script | The last host caught up after |
|---|---|
| `host-with-no-reflector-stays-on-a-narrow-edge` | 2.1 s |
| `narrow-host-in-a-pod-catches-up` | 2.1 s, with one copy for each host |
| `slow-edges-delay-no-catch-up` | 2.9, **3.2** and 3.0 s. Beside those runs, fcbc9ff4's rule took **3.9**, **3.5** and 2.9 s |

All three pass with kept frames. The last took 3.0, 2.6 and 2.6 s.

## Cost

Two copies share the host's link during a comparison: the script's hosts were sent 2.7 to 2.9 MB for 2.4. A path that is less than a quarter quicker is not taken.
A host whose own link needs over 3 s for a frame dials a reflector to no purpose, and begins the frame again. If that lasts it is late either way, and now by about a second more.
If every edge is narrow, a host that has standbys falls back later by the second edge's trial. With no reflector in reach it stays on the last edge that it tries, which may be the narrowest.
A backlog of many small frames gives no such forecast, so the host falls back only after 3 s.
