# Bug 1601: the repeat of a heavy batch that was half saved gets 413, "Nothing was saved"

State: fixed

Found by reading.

## How it showed

A batch set 100 prefixes and stopped 46 of their VMs, which just fits. With all but its last op saved, its repeat was refused as too much work.

## Cause

The saved ops were weighed again, on top of the state that they had made. Only a batch whose ops all had answers was excused.

## Fix

Before a batch is refused, it is weighed once more, and an op whose key has an answer then counts only for its size. If the rest is too much even so, the refusal says that nothing more was saved.

## What it cost

Nothing for a batch that fits.

## Test

`TestTheRepeatOfAHalfSavedBatchIsNotTooMuchWork`.
