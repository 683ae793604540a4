# Bug 1509: two of the edge's tests fail if the reflector's first frame takes half a second

State: fixed

Found by a whole run on a crowded machine.

## How it showed

`TestASlowHostHoldsUpNobody`, with the race detector: `a host got a frame of 17 bytes in place of one of 41943044`. `TestAHostWithHalfAFrameLosesItsConnectionWithTheTrunk` had failed once too.

## Cause

By reading: an edge sends its own keepalives on a session that has had no answer for 0.5 s, as it should. The tests took those for the reflector's frames.

## Fix

They pass over those keepalives, and no other frame.

## Test

Those two.

## Cost

None.
