# Bug 2101: a batch of small ops stalls every control server, or is answered after 30 s

State: partly fixed

Found by the tester of the record. 87a1b11d has none of these.

## How it showed

With no fault, a tenant's token sent one batch of 1,000 ops. Each broke D3, and the first two D34.

1. It made and deleted its only group, with 1,024 prefixes of 64 VMs. Another tenant's writes took up to 24.6 s.
2. It switched a VM between two groups with 500 rules out. They took up to 20.7 s. Beside a dead host, it was enough to add a group to 1,000 VMs.
3. It moved the members of those prefixes, with `wait=converged`, and got its answer after 32.8 s.

## Cause

Each op did work that admission did not count, and that the op before it had done.

1. A first group looked up every member of every prefix, to give it an alias.
2. A change of groups compared each rule of the new set with each of the old.
3. The wait looked up every member of every prefix of each VM, even with no host absent.

## Fix

A VM that many prefixes share is looked up once, and for a wait only if a host is absent. A group that may be the first is charged for the members.
Two sets are compared once in a command, and a rule that both have needs no search.

## Test

`TestEachFirstGroupIsChargedForItsTenantsPrefixes`, `TestABatchComparesTwoSetsOnce` and `TestAWaitLooksOnceForAMemberOfManyPrefixes` fail without the fix. So does `api/small-ops-stall-no-server`, with each `CASE`.

## Cost

The first of those batches now gets 413. The others got 200 within 1.3 s.

## What is left

An edit of any group makes a batch compare two sets again. With such edits between its changes, and 500 rules that differ, a tester saw another tenant's moves take 4.0 and 6.4 s.
`TestAnEditOfAnotherGroupRepeatsNoComparison` is expected to fail, and so is `api/small-edits-stall-no-server`. The cure to try is to charge for each comparison.
