# Bug 2100: beside one dead host, a tenant's batch of rules stalls every control server

State: fixed

Found by the tester of the record. 87a1b11d has no labels, so it came with the fix of bug 1441.

## How it showed

A host died with one VM of a tenant, which then changed the groups of 20,000 others. Its next batch added a rule out to 1,000 empty groups, and got 504.
Another tenant's moves took up to 10.8, 11.3 and 14.6 s in three runs. That broke D3 and D34.

## Cause

A tenant's labels last while an absent host has one of its VMs. Each edit that let more out went through all labels and aliases of the cluster, under the state's lock, and admission counted none of that.

## Fix

The state indexes labels and aliases by the sets that they stand for, with one entry for all labels that are alike. An edit reads only those of its own group's sets, and is charged for them.

## Test

`TestAnEditOfAGroupReadsNoLabelsOfOtherGroups` and `TestAnEditOfAGroupIsChargedForItsAliases` fail without the fix.
In `api/dead-host-makes-no-batch-stall-the-servers` the batch now got 200 after 0.8 s, and the other tenant's slowest write took 0.02 s.

## Cost

An edit of a group counts as a byte more for each of its VMs that a prefix has named.
