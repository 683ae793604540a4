# Bug 1422: a leader that loses its lease soon after its election waits for that election's result

State: fixed

Found by the developer of the last fix of [bug 48](48-slow-disks-elect-nobody.md), which caused it. It was never released.

## How it showed

`checks/run a-stall-and-a-cut` failed in 3 runs of 8: writes were refused for 3.2 or 3.3 s after the faults had ended.

## Cause

The library makes a server that has no leader a candidate, without a new term. That server still had the votes with which it had won the term, and took the round for one that it could win.
So neither it nor its voter stood until the round was 6 s old.

## Fix

A round ends when its term has a leader, or when the library begins a pre-vote, and so has forgotten the votes.

## Test

`TestARoundThatWasWonHoldsUpNoLaterElection` fails without the fix. The script passed in 4 runs of 4 with it.

## Cost

None.
