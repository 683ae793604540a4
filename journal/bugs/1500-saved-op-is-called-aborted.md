# Bug 1500: an atomic batch with an invalid op calls a saved op aborted

State: fixed

Found by a tester, by reading.

## How it showed

An op was saved under its key, and sent again in an atomic batch that also had an op with a bad name. It got 424, "nothing was saved".

## Cause

The log gives such an op its first answer. But a batch with an invalid op never reaches the log, and its answers were made with no look at the keys.

## Fix

Both ways use `State.AtomicRefusal`. Outside the log it follows a read barrier.

## Test

`TestAnAtomicBatchWithAnInvalidOpCallsNoSavedOpAborted`. Without the fix: `op 0 got 424, and not 200`.

## Cost

Such a batch, if it has keys, takes a barrier, and gets 503 with no majority.
