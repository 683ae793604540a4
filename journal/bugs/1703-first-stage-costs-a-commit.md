# Bug 1703: over slow links, a batch that puts VMs in new combinations gets 504 from a follower

State: fixed

Found by a tester who tried to break the fix of bug 1443. 87a1b11d does not have it.

## How it showed

With round trips of 300 ms, 7 of 8 tries of a batch of 8 `set_groups` got 504, repeats too.

## Cause

The first op's wait used up the request's patience. That op was still saved by itself, and the second commit did not fit in the request's 4 s.

## Fix

Once the patience is used up, all that is left is saved in one commit.

## Test

`TestABatchWhoseFirstWaitRunsOutIsSavedInOneCommit`, and `api/batch-of-new-combinations-is-answered`, which failed 4 runs of 4 without the fix.

## Cost

None. Such a batch takes 2.3 to 3.1 s, where 87a1b11d takes 1.0 to 1.4 s.
