# Bug 1157: a sender's new groups meet its receiver's old rules, or the reverse

State: partly fixed

Found by a tester (break1-1).

## How it showed

`db` lost its rule `in from group b`, and then a VM went from `a` to `b`. No state allowed its packets, and about 180 arrived while the receiver's agent stalled for 0.6 s. With no fault, some arrived in 2 runs of 8.
With a rule gained in place of lost, packets that every state allowed were dropped.

## Cause

A packet carries its sender's set as the sender's host has it. The receiver's host judges that by its own version of everything else.

## Fix

The receiver's host knows the sender's groups at its own cursor. A packet carries a label, which is mostly the id of its sender's set.

- **Each change of a VM's groups is fed to every host,** as "from this address, the old label means the new set". The VM sends the old label until all hosts of its tenant have that. The leader then has it send the new one, and deletes the object.
- **If every host has all that the change follows, the VM sends its new label at once.** To a host that lacks just this change, that is the new state. So a headless host still drops a VM that has left a group, and the wait gets 200.
- **An atomic batch's changes lie between two marks,** and no host makes a version of its rules from a cursor between those.
- **A prefix's address does not say which member sent a packet.** So each member has an id of its own, an alias, whose meaning is fed likewise.
- **The next VM at an address** sends a label that no set has, for as long as a host might take it for the last one.

The first fix only ordered the writes: each waits up to a second for the hosts to have the earlier ones. That left atomic batches, requests that overlap, hosts that are further behind, and, as another tester found (record-2), a server whose disk is full.
The order stays. It is all that level 11 has, it covers starts, and it lets most changes send their new label at once.

A tester found two ways round the first form of this (host-1, host-5). A VM that kept its old label sent its new set from a new prefix: it now sends its alias at once.
And a headless host that was brought a VM's new groups lacked its label: the port now keeps its old groups, or stays closed if it is new there, until [helpers have brought the label too](891-new-combination-is-unknown.md) (`security/given-vm-at-a-used-address-is-reached`).

At first labels did not wait for a host that was down. One that returned headless then read a new label by its old rules. They now wait for every host that has a VM of the tenant.

To give the VM an id of its own just before a batch was designed, and not built: a headless host would never learn it.

## What it cost

A change of groups is fed to every host, up to four times, and each time the tenant's hosts write a version of its sets. Watchers see those seqs as `skip`. Each packet takes one more lookup at each port, or two while its tenant has labels or aliases.

A headless host that lacks an earlier edit goes by a VM's old groups, and so does any for what a VM sends from a prefix. The wait then gets 202. While a host is headless or down, every host keeps one object for each VM of its tenants that has changed its groups.

## What is left

Labels need level 12. A tenant has at most 8,000 aliases. A label has 15 bits, and groups and combinations may take the rest. Its prefixes may have 65,536 members, so a cure must let different prefixes share aliases. That was not tried, and `TestEveryMemberOfAPrefixHasAnAlias` is expected to fail.
There is room for it. Only members of one prefix need different aliases. Prefixes of up to 64 members make at most 65,536 × 63 / 2 such pairs, and to need k aliases takes k(k−1)/2, so 2,032 are enough.
But hosts would have to read an alias together with the source's prefix, and a VM that joins a prefix might have to change its alias.
A VM that starts has no old groups, so a host that is behind judges it by the rules that it last had (D124).

## Test

`TestAnAtomicBatchMixesNoSendersNewGroupsWithOldRules`, `TestAHostThatWasDownDuringAChangeOfGroupsMixesNoStates`, `TestAVMThatJoinsAGroupGetsNoRightThatOnlyAHeadlessHostStillGivesIt` and `TestAVMJoinsAGroupOnlyOnceHostsHaveEarlierRules` with real packets.
`TestAtAnyTwoCursorsALabelIsReadAsAStateThatTheIntentHad`, `TestAVMThatKeepsItsOldLabelSendsANewAliasAtOnce`, `TestAVMThatKeepsItsOldLabelNeedsThatWithItsRules`, `TestNoVersionIsMadeFromTheMiddleOfAnAtomicBatch`, `security/batch-through-a-full-server-mixes-no-rules`, and `security/edit-and-regroup-pass-no-mixed-state`, also with `ATOMIC=1`.
