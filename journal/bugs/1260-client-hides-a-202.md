# Bug 1260: the Go client hides that the wait for a tenant's /64 ran out

State: fixed

Found by a tester (client-10).

## How it showed

With no agent running, `Converged().PutDualStackTenant` returned no error and no sign of its 202.

## Cause

The fix of bug 215 marked VMs, and later prefixes, groups and DHCP, but no other document.

## Fix

Tenants, hosts, edges, limits and the version have `NotConverged` too. It costs nothing.

## Test

`TestEveryDocumentShowsThatItsWaitRanOut`.
