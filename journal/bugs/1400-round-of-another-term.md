# Bug 1400: a write can be confirmed by the round of an entry of another term

State: fixed

Found by the tester of the record, by reading.

## How it showed

Only in a test of the store. On the real programs it takes a rollback and an election within the 50 ms for which a round of acknowledgement may wait, and that was not tried.

## Cause

`acknowledger.roundFor` moved the waiting round on to any later entry, and let any earlier one share it. After a rollback, a later term's log may lack the earlier entry.

## Fix

Only entries of one term share a round. For any other, the waiting round begins at once.

## Test

`TestAnEntryIsNotConfirmedByARoundOfAnotherTerm` printed `an entry that the log lacks was confirmed` in 3 runs of 3 without the fix.

## Cost

A few more rounds at a change of leader.
