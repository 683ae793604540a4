# Bug 1229: on slow disks a large batch gets 504 on an idle cluster

State: fixed

Found by a tester of the core (core-5).

## How it showed

With 0.3 s for each sync, a batch of 1,000 moves got 504 after 4 s, and so did most of its repeats: 15 tries of 18. The same moves as an atomic batch took 2 s. That broke D3.

## Cause

A batch goes in slices, each a whole write, and sent its rest only at the first turn after 2.5 s. Two more writes then had to fit in the 1.5 s that were left.

## Fix

A slice that takes over 250 ms brings that moment forward by twice the difference.

## Test

`TestABatchIsAnsweredInTimeHoweverLongEachSliceTakes`, and `checks/run slow-disks-fail-no-batch`.

## Cost

On such disks a batch leaves its tenant's pace sooner.
