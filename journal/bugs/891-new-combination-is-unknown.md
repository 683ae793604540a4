# Bug 891: a host that lacks a sender's set takes it to be in no group

State: partly fixed

Found by the check from outside.

## How it showed

A VM in `web` joined a second group, and its receiver allowed `web`. One packet was lost in 60 such changes on three calm hosts. With the receiver's agent away all were lost, and the wait got 200.

## Cause

A packet carries the number of its sender's set, and the feed says which groups that has.

## Fix

A change of a VM's groups is saved only once the connected hosts have the set that it enters, or after a second. From level 12 a new combination is saved first, by a rehearsal of the write, so one that is refused leaves no trace.
That costs the first use of a combination a second entry in the log, and a round of the feed.

The wait for a start or a change of groups includes each absent host that has a VM of the tenant in any group, and lacks the set, if a rule depends on that set.

## What is left

The loss remains at a headless host, and for a moment if one atomic batch both makes a group and puts a running VM in it. A packet has room for one id, and a host that hears nothing cannot learn what a new one means. So only an old id can help. These were designed, and not built:

- **The sender names its old set to just the hosts that lack the new.** That keeps both halves of the promise, but only with exact knowledge of each absent host's cursor, which hosts lack. A guess that errs one way gives a VM back a group that it has left, after a 200. One that errs the other way drops what a converged change allows.
- **Each set has a spare id, which hosts know to mean the same, and a new combination takes its first VM's old set's.** A VM from any other set would then pass for a member of that old one. So it needs a combination for each origin, until it is known that no absent host has the old meaning.
- **A receiver keeps a source's last known set.** The next VM at that address would inherit it.

## Test

`TestASenderThatGainsAGroupLosesNoPacketToASlowHost` and `TestARehearsalSavesOnlyTheCombinationsOfWritesThatWouldBeSaved`.
`TestASenderThatGainsAGroupStillReachesAHeadlessHost` requires the 202, and has the loss as its expected failure.
