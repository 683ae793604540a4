# The judge compares a cut-off host with what it last did

`perch check` passed two traces in which hosts without a sound reflector stopped sending to running VMs, because it ignored the first 3 s of such an outage.
It now compares each choice with the host's last one, and allows a change only if one of four kinds of news explains it.
On the daemons of `8e48481`, one record of `cut-in-two-steps` went from 0 violations to 90, and `island-drops-a-mover` from passing ten runs of ten to failing six of six.

## The rule

An outage lasts while one process of a host exchanges packets with no sound reflector. It has windows of 3 s: at its start, after a resume, and after a heal of a cut to a reflector.
Two choices for one address that differ need a window between them, and [news of an allowed kind](../docs/promises.md#news-that-was-on-its-way) from before that reflector was last sound.
The first choice in an outage is compared with what `converged` or `withdrawn` demanded just before it. The code is `judge/outage.go` and `judge/static.go`.

| Question | Options | Choice |
|---|---|---|
| What did the host last do? | Its last choice before the outage; or its first in it | The first in it. Until the fault is in force a host may change its mind, and no probe can show that it did not |
| Which hosts were "already not connected"? | Any that was not connected while the reflector was sound; or only while that reflector's packets could still arrive | The second. In `fleet-cut` the reflectors stay sound and no host is connected, so the first would let every host empty its table |
| A host that hears a reflector, and is not heard | Not in an outage, as before; or in one | In one. `withdrawn` already reads "reaches" as both ways. Its session ends in 2 s, which the window covers |
| A paused host | Its outage begins when it resumes; or when it is paused | When it is paused, or nothing would say what it last did |

Only the chosen options were built.

## The judge was not enough

With the new rule, `perch check --trace island-drops-a-mover.jsonl` still passed, for two reasons.

**The canaries hid the fault.** It needs hosts that are fed by the island's reflector. The canaries' moves to hosts which that reflector cannot hear also wait there, and we infer that this drove
its hosts to other feeds before the trace's own moves came. Beside a trace that moves VMs, canaries are now moved to the host that they are on. They make the same requests as before.

**Nobody looked in time.** The routes change within 80 ms of the cut. So after a cut, kill or pause, 12 hosts are asked about the 16 latest changes at once, and again after 1 s and 4 s.

| Daemons of `8e48481`, new judge | Runs in which hosts dropped a mover | Runs that failed |
|---|--:|--:|
| As it was | 1 of 10 | 0 |
| No canaries | 3 of 3 | 1 |
| Canaries that stay on their host, and the new probes | not counted | 6 of 6 |

If a cut takes longer than 80 ms to apply, the judge cannot tell that the change came after it, and passes.

## A false alarm

The first version failed `host-stops-reading` 14 times. A host that is not heard took the stop of its own VM and then said "no such VM", with the seq of the placement, since the route had not changed yet.
We had assumed that news of a stop shows as the stop's seq. Now a stop explains that answer too. The same answer after a move is still a violation, because the host does not forward to the new place.

## An early release

`no-revert` already let a host go from a tombstone back to the block at any time, if the block leads to where the VM stopped. It did not ask what became of the packet.
Now it is a violation if a VM from before the stop gets it. A later VM at that address may.
