# Bug 782: edges that are slow but never silent make changes late

State: partly fixed

Found by the check from outside, in [run 22](../outside-checks.md).

## How it showed

All of a pod's edges froze for 900 ms, ran for 5 ms, and froze again. Changes took up to 3.5 s, though every host could have dialled a reflector.

## Cause

A host fell back only after 1 s of silence. But a change crosses its path three times: the assignment, the announcement and the update. Each can wait for a freeze or two, while the host hears something at every thaw.
An edge that delays every message by seconds is never silent at all.

## Fix

A host times the round trip of each session with a spin bit, and takes one through an edge for failed when that exceeds 1.1 s and the reflector's own lag. It then keeps its direct session until the other edges have been quick for 5 s.
[The journal](../starved-region.md#judging-a-path) has the other designs.

## Test

Before the fix, `TestEdgesThatAreSlowButNeverSilent` failed for 18 of its 20 seeds, and `TestEdgesThatFlicker` for 2. `TestAHostLeavesEdgesThatSpeakButAreSlow` has the rule alone.

## Later runs

`checks/audit/run.sh bin/perch OUT --seed N edges-flicker` has 48 hosts. With the seeds 1, 2 and 3, no change was late.
Seed 3 had one host absent for 1.4 s, and one write got 409. A lab of 40,000 hosts was starting beside it, and writes took up to 3.9 s.
With the fix of [bug 1002](1002-needless-dial-when-one-edge-is-lost.md), the seeds 3 and 4 were clean.

`TestEdgesThatFlickerUnevenlyGetNoHostCalledDown` was written to show that absence in the simulator, and passed with 150 seeds. So its cause is not established.

## What is left

The simulator does lose a host if each edge freezes for 300 to 750 ms at a time, and at half of its thaws reads nothing from its hosts. Of 600 seeds, one lost a host and one had a late change.
In the first, no edge read for 2 s. One echo that had left before then came just in time, so that session counted as working for 2.5 s.
By then the host had a new session through another edge, which counted before it had echoed anything. So the host never fell back. The audit's own pattern of freezes passed with 100 seeds.

One cure was tried, and not kept: an edge that was slow as its session ended counts as slow in the next. The same seed failed, and so did two others.

`TestAHostThatNoReflectorHearsFallsBackWithinTheHoldTime` and `TestEdgesThatFlickerAndReadNothingForSeconds` are expected to fail. See also [run 31](../outside-checks.md).
