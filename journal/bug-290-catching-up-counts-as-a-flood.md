# Bug 290: a control server that catches up takes the writes that it missed for a flood

State: open. There was no time to try a fix

Found by the tester of the fix of bug 270.

## How it showed

`checks/run server-that-catches-up`. A follower was restarted or frozen while one tenant made 450 to 850 ops a second. From 0.3 to 1.3 s after its return, 2 to 6 of that tenant's single writes through it got 429, in 10 runs of 10. At 300 a second none did.

## Cause

Every command under 4 s old counts for admission as made just now (`internal/control/lags.go`). A server that catches up applies those seconds at once.

## Fix

None yet. Each command could count for less the older it is. That must not hide the writes through a server whose clock is behind, which was [bug 96](bug-96-clock-hides-writes.md).

## Test

`TestAServerThatCatchesUpRefusesNoSingleWrite` is expected to fail, and so is the script.

## Cost

None.
