# Bug 1121: a busy UDP flow outlives its rule

State: fixed

Found by a tester (packets-10).

## How it showed

`in udp 5060` was taken away while an answer was on its way, and `out` stayed. About 950 more requests were served in 20 s.

## Cause

A datagram that its own rule allowed took over a flow whose rule had gone. The requests then passed as its replies.

## Fix

Such a datagram passes, but neither takes the flow over nor keeps it alive.
While a moved VM's flows are on their way, the peer's host says which end had opened each, so a move revives none either.

## Test

`TestALateAnswerDoesNotReviveAFlowWhoseRuleHasGone`, `TestAMoveRevivesNoFlowWhoseRuleHasGone`, `TestPacketsFareAsInAPlainModelWhileGroupsChangeUnderTraffic`, and `checks/security/udp-flow-ends-with-its-rule`.

## What it cost

[Bug 1131](1131-udp-flow-cannot-be-reversed-at-once.md).
