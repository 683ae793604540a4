# Bug 1602: an atomic batch that ends within the limits on groups is refused

State: fixed

Found by comparing the promises with each other (C6).

## How it showed

A batch moved rules from one of a VM's groups to another, and set the gaining group first. It got 409 `over_quota`, though D111 judges its limits at its end.

## Cause

Hosts took a batch's ops a moment apart, and a kernel has room for only 512 rules of a VM. So those limits were judged at each op.

## Fix

From level 12 hosts can take a batch in one step. One that passes a limit on its way is marked for that, and is judged after its last op.

## What it cost

Such a batch goes through all of its tenant's sets once. On its way it may have only 64 groups and 64 combinations too many, as each needs one of 32,767 ids.

## Test

`TestAnAtomicBatchsRulesAreCountedAtItsEnd` and `TestAnAtomicBatchsGroupsAreCountedAtItsEnd`.
