# Bug 1831: a repeated move of a prefix's member says that it has converged

State: fixed

Found by a tester, with real packets.

## How it showed

A member left a host with no agent, and the wait got 202. The same command, run again, got 200, though that host still lacked the move.

## Cause

The fix of bug 1667 left out a move to the VM's own host.

## Fix

Only a change of groups is left out.

## What it cost

Such a move gets 202 while any other member's host is headless, as other moves do.

## Test

`TestAWaitNeedsTheAbsentHostThatAMemberLeftInTwoSteps` and `routing/repeated-move-of-a-member-says-converged` fail without the fix.
