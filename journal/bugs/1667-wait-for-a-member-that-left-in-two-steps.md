# Bug 1667: a wait leaves out the headless host that a member left in two steps

State: fixed

Found by a tester (core-4).

## How it showed

A host whose agent was away had two VMs of a prefix. One was moved and then stopped, or parked and then moved. The second wait got 200, although the host lacked both changes.

## Cause

The wait needed only the host that its own change took the VM from. [Bug 1464](1464-stop-of-a-parked-member.md) had mended that for one pair of steps.

## Fix

A wait for a member's move, park or stop needs every absent host that has a VM of its prefixes.

## Cost

Such a wait gets 202 while any of those is headless, even if the VM was never there.

## Test

`TestAWaitNeedsTheAbsentHostThatAMemberLeftInTwoSteps`, and `routing/wait-for-a-member-that-left-in-two-steps`.
