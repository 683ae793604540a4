# Bug 1707: a headless host takes an untracked VM's packet for a reply

State: fixed

Found by a tester, with real packets, at 60407a89.

## How it showed

A client on a cut-off host lost its rule out, and its untracked server then gained one. 10 of 10 datagrams arrived, which every state forbids. 87a1b11d does the same.

## Cause

`checkSender` tried as a reply any packet that had left by a rule which this host lacks. It did not know whether the sender's port was tracked.

## Fix

A packet that a rule lets out, in a flow that its receiver opened, now leaves as a reply. Nothing else is tried as one.

That alone would drop answers while a VM goes from tracked with `in` to untracked with `in` and `out`, or back. So a change of tracking now has a label, as [a change of groups](1157-senders-groups-meet-other-rules.md) has.
A host that has the label goes by that. For those that lack it, the sender's host speaks as the port was before.

A tester found two faults in that. It revived the replies of a rule in that had gone: an unsettled packet now needs a present rule that may let its request in (`TestAVMThatBecomesUntrackedGetsNoRepliesBackByAFormerRule`, `security/newly-untracked-vm-sends-by-no-rule`).
And it spread [bug 891](891-new-combination-is-unknown.md) to the successor of a VM that had only become untracked (`TestTheSuccessorOfAVMThatOnlyBecameUntrackedSendsItsOwnSet`, `security/successor-of-an-untracked-vm-is-heard`).

## What it cost

A change of tracking alone is fed to every host, and its wait can get 202 while a host of the tenant is absent.
Bug 891 now covers the successor of a VM that has become tracked. During either change, answers to a port with no flow can be lost: [bug 1800](1800-answer-that-no-port-vouches-for.md).

## Test

`TestAHeadlessHostTakesNoUntrackedPacketForAReply`, `TestBetweenTwoStatesPacketsFareAsBothSay`, `TestAVMThatBecomesUntrackedStillAnswersAHostWithNoAgent` and `security/headless-host-takes-no-untracked-packet-for-a-reply`.
