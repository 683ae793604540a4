# Bug 191: tenants that write under 10 times a second in all queue behind another's flood

State: open. No fix was tried

Found by the outside checks.

## How it showed

`checks/run one-tenants-flood`. One tenant floods three servers with batches, and another has one client that moves a VM again and again. Its writes took as long as the flood's own:
a median of 0.14 to 0.26 s and at most 0.47 s, in three runs on four cores. None was refused, and each converged in time. With ten clients the median was 12 ms, and the flood was held to 1,283 ops a second.

## Cause

While the others write under 10 a second (`quietRate`), a tenant counts as alone, and its pace doubles until the servers are full: 69,000 ops a second in one run.
A client that waits for each answer then gets only 5 writes a second through, and so stays under that line.

## Fix

None. A lower line would hold a bulk load to about 1,000 a second whenever anybody else writes at all, and would leave the same fault below the new line. A bound on how much of one tenant's may be in the log
and not yet applied would bound the wait at any rate. That was not built.

## Test

`TestAFloodKeepsItsPaceBesideATenantThatWritesLittle` is expected to fail, and the script fails in its second half.

## Cost

None.
