# Bug 1841: a resumed leader does not wait for a reflector whose old connection times out early

State: fixed

Found by a developer, in the work on the tests of [bug 130](130-witness-is-outvoted.md).

## How it showed

In a test of the store: a write was confirmed on the older history, although the witness that knew would have answered.

## Cause

A connection that timed out began a probation only if the witness had answered a new dial by then. The link could give up first, as for a distant reflector, and nothing waited for a link that was down.
By reading, a witness that had long owed a note was not waited for either, although the dead connection could be the reason.

## Fix

A connection that ends with an echo under way begins a probation, unless the witness had been found silent. That holds whether or not it owes notes.

## Test

The case "the link times out first" of `TestAResumedLeaderWaitsForAWitnessThatIgnoresItsConnection` failed without the fix. It sets the order of the two events by a longer wait for the echo. The second cause has no test of its own.

## Cost

By the timers, a reflector at a round trip of over about 0.2 s that freezes or is cut off can hold writes up once for another second. That was not measured.
