# Bug 1441: a new set's wider rule out meets a headless host's former rule in

State: fixed

Found by the author of the fix of [bug 1157](1157-senders-groups-meet-other-rules.md), by reading.

## How it showed

While a host is headless, a VM elsewhere enters a new group with no rules. The headless host's VM then loses its rule `in`, and the new group gains `out`. The packets pass, though no state allows them. The wait for the first edit gets 202.

## Cause

A host cannot check the rules out of a set that it has never heard of. It takes the word of the sender's host, and applies its own last rules in, as D124 has it.

The same happened if the VM went on into a wider group and kept the new set's label, or sent a new alias.

## Fix

Just before a change lets more out of a VM whose label some host may lack, the label gets a baseline: the rules out that it has had until then. The sender's host marks as unsettled whatever the baseline does not allow.
A host that knows the label settles that by its own rules, and one that does not drops it. What every state allows still passes. The leader deletes the baseline once every host has it.

A tester found that a set with no VM got no baseline, though a VM that had left it still sent its label, and could come back. It now gets one.
By reading, servers could also have chosen different baselines for a label that VMs of several sets send, as they went by the order of a map. They now go by address. That has no test.

This needs no agent on the receiver's host. To drop all that an unknown set sends would have cut every VM in a new group off from such a host, though nothing had been closed.

## What it cost

One more lookup for each packet that a rule lets out. Two more seqs for each baseline. An edit that lets more out goes through the cluster's labels and aliases.
A host that lacks a set drops what the set's later rules allow, as it does for a set that it has. The wait gets 202.
One change copies rules for at most 1,024 entries. Its further baselines are empty, so a host with no agent drops all that those labels open.

## Test

`TestANewSetsWiderRuleOutMeetsNoFormerRuleInOfAHeadlessHost`, and `TestAPreviewIsNotReportedWhileItsTenantHasABaseline`.
`TestALabelThatIsStillSentGetsABaselineThoughItsSetIsEmpty`, and `security/return-to-a-widened-group-keeps-its-baseline`.
