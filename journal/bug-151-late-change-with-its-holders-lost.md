# Bug 151: a confirmed change does not reach the hosts while all that have it are away

State: open. It is what is left of [bug 34](bug-34-saved-change-does-not-reach-hosts.md), and most of it cannot be fixed

## How it showed

By reading: `converged` had been given an exception for this, with no bug and no test.
A and B confirm a move while C is cut off. A dies, B returns with an empty disk, and the reflectors that had the move restart before hosts get it.
B and C are a majority, so the hosts count as connected. They send to the old place until A returns. Nothing is lost.

## Cause

No running server or reflector has the change. A witness's note names the entry, and does not hold it.

## Fix

None. If no running node has the change, [none is possible](commit-record.md#what-no-design-can-give). If some host has it, others could take it from there. That was not tried.

## Test

`TestARunningMajorityHasEveryConfirmedWriteForTheHosts` is expected to fail with "no running server has the write". It shows the servers' side, and that the write is back when A is.

## Cost

None.
