# Bug 1906: an untracked server's first answer revives a UDP flow that a change of groups has closed

State: partly fixed

Found by a tester, with real packets, at 6167ccd7.

## How it showed

A client had `in` and `out to group web`, and sent to an untracked server. Before any answer the server left `web`, with a wait of 200. After one answer, 5 of 5 of the client's datagrams arrived again. 87a1b11d does the same.

## Cause

`hearPeer` takes rules that no longer let the client out to mean that its first datagram was denied, though the peer's set has changed since. The model's `wasDenied` still does so, as its hosts get no labels. The fix of bug 1808 brought this back.

## Fix

A host learns each change of a VM's groups from its label. It now tells each port whose rules out name a group that the VM has left, and which set the VM has entered.
For 3 minutes no sender in that set takes over a flow that is older than the change. By then the flow would have ended at a tracked server too, which may then open it anew ([bug 1131](1131-udp-flow-cannot-be-reversed-at-once.md)).
It goes by the set and not the address, as a prefix's address does not say which VM has it.

## What it cost

One write to the kernel for each such port and change. For those 3 minutes, another untracked VM of that set gets no replies on ports from which the client had spoken to it in vain.

## What is left

A port that has not been told: below level 12, on a host that lacks the label, or if the client has been parked or moved since. To that port, this is the same as the first case of [bug 1808](1808-untracked-answer-takes-a-flow-over.md), which must pass.

## Test

`TestAnUntrackedServersLateAnswerRevivesNoFlow` fails without the fix, and so does `security/untracked-vms-keep-to-their-rules` with `CASE=2`. `TestALateAnswerRevivesNoFlowAtAHostThatLacksTheLabel` is expected to fail.
