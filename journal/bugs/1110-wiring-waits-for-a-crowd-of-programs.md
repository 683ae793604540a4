# Bug 1110: a port that has many other programs holds up its host

State: fixed

Found by CI, on a crowded machine.

## How it showed

`TestAPortThatCannotBeWiredHoldsUpOnlyItsOwnVM` fills a port with other programs, and then makes room. Its VM was not reached within 3 s.

## Cause

This is by reading. The agent detached all the other programs, some sixty, before it wired the port. Linux waits for a grace period after each.

## Fix

It detaches four at once, and four more at each poll. Its own program is first meanwhile, so the others see only the frames that it passes on to tc filters. It cost nothing else.

## Test

`TestWiringDoesNotWaitUntilACrowdOfProgramsIsDetached` fails without the fix.
