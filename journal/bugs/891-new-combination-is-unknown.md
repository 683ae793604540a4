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

A VM that enters a set which some host lacks goes on sending its old label, and the hosts that have the change read that as the new set: see [bug 1157](1157-senders-groups-meet-other-rules.md). So no change of groups drops what both states allow.

## What is left

A VM that starts in a set which a headless host lacks has no old label. That host drops what only a rule for one of its groups allows, and the wait gets 202.

A host that hears nothing can read a label only by what it knew before. A label has 15 bits, and 16 groups have more combinations than that. So two of those must look the same to it, though a rule tells them apart. Only a longer header, or news by way of other hosts, could end this.

A tester found two more senders whose labels a headless host has never heard of (host-2, host-3):

- **A VM that joins its first prefix, and changes its groups,** sends from that prefix with its new alias. Its old set would not tell it from the other members, and its new one could leak.
- **A VM that starts in a set which the last VM at its address has left** sends a label that no set has. This came with the fix of bug 1157: 87a1b11d passes those packets.
  A host that had heard of that change would take the VM for the last one. Servers know only the least that a headless host has, and a cure needs the most. None was tried.

Aliases brought one more (host-6). After a restore of a backup from before level 12, a headless host goes on sending aliases that no other host has: `security/restore-keeps-a-headless-gateways-group`. It should send none until it has the new epoch's table. That was not built.

## Test

`TestASenderThatGainsAGroupLosesNoPacketToASlowHost`, `TestASenderThatGainsAGroupStillReachesAHeadlessHost` and `TestARehearsalSavesOnlyTheCombinationsOfWritesThatWouldBeSaved`.
`TestAVMThatStartsInANewCombinationReachesAHeadlessHost` is expected to fail, as are the cases `new-member` and `replacement` of `security/labels-hold-at-headless-hosts`.
