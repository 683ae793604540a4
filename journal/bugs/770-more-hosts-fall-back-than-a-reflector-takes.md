# Bug 770: more hosts fall back than a reflector takes

State: partly fixed

Found by the author of pods, and taken up in a second reading.

## How it showed

A host that can reach a reflector is connected, with or without edges. But a reflector took only 4,096 hosts that had lost their edges. If every edge of a fleet of 40,000 failed,
27,712 hosts had no feed until an edge returned, however idle the reflectors were. That breaks `converged` and `caught-up`.

## Cause

The cap protects the pods that still have edges. It was a fixed number: what the weakest reflector can feed.

## Fix

Beyond 4,096, a reflector takes a host that has no feed if it is at most 100 ms behind with its reading, and its link has no queue. Half of its limit on open files is the ceiling.

Handshakes were also held to 500 a second, since [faster ones starved the trunks](../pods.md#when-to-fall-back). But a reflector knows when it has no trunks to protect.
It now takes 4,096 more a second, up to the number of hosts that it does not hear through their edges.
At first it counted only the hosts of silent edges, so those that were cut from live ones got in at 500 a second: the last of 40,000 after 18.5 s, by arithmetic. It now counts each host.
Hosts that are only slow count too, but are let in only while the reflector keeps up.
So do hosts that are off. That is a cost: with 100 of them, the higher rate holds whenever fewer than 100 hosts are on fallback or in a handshake.

## What is left

- **Processors and packets.** A host has no TLS ticket for a reflector that it has never dialled. A third of 40,000 is 13,334 full handshakes in under 3 s, and then 27,000 keepalives a second, which alone nearly fill a link that carries 35,000 packets.
- A reflector that is overloaded takes no more, and sheds none that it took in a quiet time. It sees its link's queue only while there are changes.

## Test

`TestAReflectorThatKeepsUpTakesEveryHostThatHasNoFeed`, `TestHostsThatAreCutFromLiveEdgesAreExpectedToFallBack` and `TestAFleetThatLosesEveryEdgeIsFedInTime`. They drive only the rule of admission, on a simulated clock.
`TestARegionThatLosesEveryEdgeConvergesInTime` passes with eight cores for each reflector's handshakes, and is expected to fail with one.

In `perch lab up --hosts 13334 --thin 13314 --pods 13 --reflectors 1`, with no VMs, every edge was killed. The reflector fed 10,000 hosts within 2.5 s, and used up to 9 cores. It took no more, since it could open only 20,000 files. That is one run.

At 500 a second, two runs had `perch lab up --hosts 7000 --thin 6980 --pods 5 --reflectors 1`, every edge killed, and a load average of 450 to 530 on 32 cores.
In the second, the reflector fed 4,300 hosts after 6 s, and all 7,000 from 18 s on. In the first, sessions kept ending, also below 4,096: it fed 4,736 at most, and 2,806 after 26 s.
It has not been run on a quiet machine, with 40,000 hosts, or on a narrow link.
