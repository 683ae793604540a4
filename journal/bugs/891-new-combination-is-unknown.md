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

A VM that starts has no old label, and a tester found three more senders whose labels a host had never heard of (host-2, host-3, host-6). Those came with the fix of bug 1157:

- A VM that joins its first prefix, and changes its groups, sends from that prefix with its new alias.
- A VM that starts in a set which the last VM at its address has left sends a label that no set has.
- After a restore of a backup from before level 12, a headless host went on sending aliases that no other host had.

So the helpers that ping a headless host now bring it all of such a tenant's groups and labels, at one seq and with a reflector's signature. Labels are right at any cursor, so that needs no rule for each case.
To bring only the meaning of the new label would mix it with old rules. Edits alone bring nothing, as D124 has a headless host go by the rules that it last had.

A tester found two faults in the first form of this. A host was brought a new group and not its later edits, so it stayed in a passing state: once it is brought a tenant's groups, it is now brought each change of them.
And the guest of a VM that had been stopped there gained its neighbours' later rules: the port of a VM that has left is now closed first. So its neighbours no longer reach that old copy.

After a restore to level 11 nothing can be brought. The host is then sent its list of VMs even if that is the same, and from then on sends only the ids of sets.

## What it cost

Reflectors keep an index of each tenant's groups, and up to 32 MiB of parts. They sign each part that they send.

## What is left

A host with no ready agent can be brought nothing, and nor can any below level 12. It drops what only a rule for one of the sender's groups allows, and the wait gets 202. With an agent, that lasts until the next pings.

A host that hears nothing can read a label only by what it knew before. A label has 15 bits, and 16 groups have more combinations than that. So two of those must look the same to it, though a rule tells them apart. Only a longer header could end this.
Many cases could be mended short of that, the expected failure among them: a VM could start with the label of a known set that has some of its groups. That was not built.

A start now passes over an address at which its label may be misread (`TestTheVMThatReplacesARegroupedOneReachesAHostWithNoAgent`, `TestAStartTakesAnAddressWhereItWouldBeMisreadOnlyIfItsBlockHasNoOther`).
A VM that chooses such an address, or whose block has no other, is still worse off there than with 87a1b11d. Take two hosts whose agents die, one just before its kernel has the last VM's change and one just after, before it has reported that.
No server can tell them apart. The first passes the new VM only by its set's id, and the second reads that id as the last VM's groups. The drop was chosen over the leak.

## Test

`TestASenderThatGainsAGroupLosesNoPacketToASlowHost`, `TestASenderThatGainsAGroupStillReachesAHeadlessHost`, `TestAVMThatStartsInANewCombinationReachesAHeadlessHost` and `TestARehearsalSavesOnlyTheCombinationsOfWritesThatWouldBeSaved`.
`TestAHeadlessHostDoesNotGoOnByTheGroupsOfALostHistory`, `TestBroughtGroupsCountOnlyWholeAndUntilTheCursorHasThem`, `security/labels-hold-at-headless-hosts` and `security/restore-keeps-a-headless-gateways-group`.
`TestAHostThatIsBroughtANewGroupIsBroughtItsEditsToo`, `TestAVMThatHasLeftLosesItsPortBeforeBroughtRulesTakeEffect`, `security/brought-groups-get-their-later-edits` and `security/gone-vm-gets-no-brought-right`.
`TestAVMThatStartsInANewCombinationReachesAHostWithNoAgent` is expected to fail.
