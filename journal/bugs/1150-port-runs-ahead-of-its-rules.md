# Bug 1150: a VM that joins a group is for a moment under rules that the group no longer has

State: fixed

Found by a tester (packets-12).

## How it showed

One atomic batch took a rule out of an empty group, and put a closed VM in that group. Packets that no state allowed arrived in 19 of 1,100 rounds.

## Cause

A host hears of its own VMs ahead of the feed, and asked only whether it had the set, not which rules that had. The reverse held too: a group's new rules were written before its ports had left it.

## Fix

An assignment says when the tenant's groups last changed, and a port waits for the feed to come that far. A tenant's sets go to the kernel as a version that never changes, and a port takes its groups and a version in one write.
A port that has to wait keeps both its old groups and its old version, and its host reports no progress past them.

To wait for the VM's own seq would need no new field. But the feed holds that seq for up to 100 ms until the port is announced, so every start in a group would take that long. It is what a host does with a reflector of 87a1b11d.

## What it cost

Each change of a tenant's groups rewrites all its sets, and the entries of its ports, on each of its hosts. A VM that is placed on a host that has just been cut off stays closed if its own groups' rules have changed since the cut. At first any edit in its tenant did that, which a tester found.

## Test

`TestAPortHasNoOlderRulesThanItsGroups`, `TestAPortTakesItsGroupsAndTheirRulesInOneWrite`, and `security/vm-that-joins-a-group-gets-its-current-rules`.
