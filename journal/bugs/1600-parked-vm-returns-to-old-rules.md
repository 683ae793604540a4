# Bug 1600: a parked VM returns to a right that its group has just lost

State: fixed

Found by reading.

## How it showed

`db` lost its rule `in from group web` while its agent stalled, and a parked VM of `web` was then moved to a host. Its packets arrived, though no state allows them.

## Cause

A start in a group waits for the hosts to have earlier edits of rules. A move did not, even that of a parked VM.

## Fix

Such a move is ordered as a start is. A host that is over a second behind still judges either by the rules that it last had (D124).

## What it cost

The return of a VM that is in a group asks a majority first, and waits up to a second after an edit.

## Test

`TestAParkedVMReturnsToNoRightThatItsGroupHasLost` on real processes, and `TestAParkedVMsReturnFollowsEarlierEditsOfRules`.
