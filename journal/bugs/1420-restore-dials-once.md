# Bug 1420: over a round trip of more than 500 ms, a restore reaches no member

State: fixed

Found by reading the fix of [bug 1226](1226-no-dial-over-a-long-round-trip.md).

## How it showed

`checks/run restore-over-a-long-round-trip`, with 600 ms. The restore did not notice that the control servers were running, and said that no reflector answered. It changed nothing.

## Cause

A dial fails after 500 ms, and leaves its attempt to the next dial. A restore dials each member once for each question.

## Fix

A restore, and a restored server's first start, wait for the whole attempt, which has 1.5 s (`Dialer.Once`).

## Test

The script failed without the fix, and passed with it, in one run each. In CI, `TestARestoreFindsAServerThatIsSlowToConnectTo` holds up TCP's handshake for 600 ms.

## Cost

A member whose machine is silent holds up each question for 1.5 s in place of 0.5 s.
