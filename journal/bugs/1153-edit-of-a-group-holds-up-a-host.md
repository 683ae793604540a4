# Bug 1153: an edit of one security group makes a host headless

State: fixed

Found by a tester (api-2).

## How it showed

A group of 499 rules was in 520 combinations. After three edits of one port, a host with one VM of that tenant turned headless, and another tenant's moves to it got 409.

## Cause

Each combination had a policy with the rules of all its groups. So the edit rewrote some 500,000 entries, in one step that every other change waited for. The old ones were deleted in the same way.

## Fix

From level 12, a group whose combinations have over 16,384 rules in all is compiled once, as a part that their policies name. What remains is filled and deleted a few thousand entries at a time, between other changes.
Meanwhile the ports keep their old rules, and the host reports no progress past the edit.

Parts in time alone were tried first. On a crowded machine the host then lagged for long enough to turn headless all the same.
To compile every group by itself would cost a packet up to 64 searches for each of its peer's 64 groups.

## What it cost

A packet that a policy does not allow outright takes one more lookup, and with parts up to eight searches. While a host fills hundreds of thousands of rules, other tenants' waits last as long, though their changes are in force.
Parts wait for level 12 because the program of 87a1b11d cannot follow them: a tester lost packets on the way back.

## Test

`TestAnEditOfAGroupOfManyCombinationsRewritesItsRulesOnce`, `TestAnEditOfManyGroupsIsDoneInParts`, `TestAPolicysPartsLastAsLongAsItDoes`, and `api/edited-group-holds-up-no-other-tenant`.
