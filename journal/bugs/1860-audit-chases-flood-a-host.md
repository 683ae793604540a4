# Bug 1860: the audit's chases keep a slow host flooded

State: fixed

Found by a developer, in the records of [run 30](../outside-checks.md).

## How it showed

In `one-at-a-time`, seven probes were lost at the right host. Each time the recorder had aimed over 500 others at that host within 1.5 s, and in six that were counted, 5,470 to 13,680. A round from every host has 4,000.
All 3,594 lost or slow probes of D4 in `returns` also met over 500.

## Cause

Every 1.5 s one move is chased from every host. A chase sent its probe again after 200 ms, and ignored any later answer to the one before.
So once that host's queue was 200 ms long, no chase could end, and together they sent it 20,000 probes a second for up to 15 s. That also took processors from the lab.

## Fix

A chase takes the answer to any of its probes. It still goes on until one is right. No deadline's probes and no rule have changed.

The judge also called a cut-off host's choice news if the address had changed since, though the choice was an old one. It now looks at the choice. Either way it is a violation.

## Test

`TestAChaseEndsOnALateAnswer`, by `go -C checks/audit test`. Before the fix the chase sent 75 probes to a host that answered rightly. No run at 4,000 hosts has had the fix, so how much of the loss it ends is not known.

## Cost

A slow host is asked less often about a change that it already has.
