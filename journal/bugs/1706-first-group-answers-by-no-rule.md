# Bug 1706: an untracked VM that joins its first group beside a headless host answers by no rule

State: fixed

Found by a tester, with real packets, at 60407a89.

## How it showed

A host of the tenant had no agent. An open VM joined a new group with `in` and `out to group db`, untracked. 10 of 10 of its answers reached VMs outside `db`, between connected hosts. 87a1b11d passes none.

## Cause

The VM goes on sending the label 0, with which `forward/groups.go` turns `Unsettled` into `ByRule`. The check of bug 1624's fix applied only to `Unsettled`.

## Fix

That of [bug 1707](1707-untracked-packet-passes-for-a-reply.md), with its cost: no packet passes as a reply unless its sender's port is tracked.

## Test

`TestAnUntrackedVMInItsFirstGroupAnswersOnlyByItsRulesOut`, `TestBetweenTwoStatesPacketsFareAsBothSay` and `security/first-group-untracked-vm-answers-by-no-rule`.
