# Bug 1443: on slow links, a batch that changes eight VMs' groups gets 504

State: fixed

Found by a tester (record-3).

## How it showed

With round trips of 300 ms, the batch and each repeat got 504 after 4 s, though all its ops were saved. 87a1b11d took 1.0 to 1.4 s.

## Cause

The first fix of [bug 1157](1157-senders-groups-meet-other-rules.md) cuts such a batch into stages. It bounded their waits, but not their commits.

## Fix

Once a request lacks the time for three more stages like its last, all the rest is saved at once.

## What it cost

Below level 12, those ops can then reach two hosts in different orders, as in 87a1b11d.

## Test

`TestABatchIsCutIntoOnlyAsManyStagesAsItHasTimeFor`, and `api/small-batch-of-groups-is-answered`.
