# Bug 1705: helpers vouch for a move home that its host never had

State: fixed

Found by a tester, with real packets. The fix of bug 1672 caused it.

## How it showed

A prefix's member was moved to its block's host just as that agent went. None of 40 flows reached the standby.

## Cause

Such an arrival is pending as a marker, and helpers stopped short only of owed routes.

## Fix

They stop short of any pending route.

## Test

`TestAHelperVouchesForNoPendingMoveHome`, and `routing/helpers-vouch-for-no-move-home`.

## Cost

None.
