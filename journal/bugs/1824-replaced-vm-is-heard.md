# Bug 1824: a stopped VM is still heard if its successor is started on its host, just as that agent goes

State: fixed

Found by a tester, with real packets.

## How it showed

A VM away from its block was stopped, and another started at its address and on its host, just after that agent had ended. The stop's wait got 200.
All hosts went on taking the stopped VM's packets, and it still passed a rule for its old group.

## Cause

Hosts took an address from a cut-off host if its route to that host was only owed.

## Fix

The route must have been announced, as it always had to be for an address at home.

## What it cost

A VM that was wired just before its host was cut off is heard only once pongs have confirmed it, or its agent is back. Until then it gets no packets anyway. No other host can tell it from the stopped VM.
`TestAHeadlessHostIsHeardOnlyForTheVMsThatAreStillItsOwn` required the old answer, and now requires this one.

## Test

`TestACutOffHostNeitherSendsNorGetsThePacketsOfAVMThatItHasNotAnnounced` and `security/replaced-vm-is-not-heard` fail without the fix.
