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

## Second reading

Both are as strict as before. The played reflector sends no keepalive to a host, and the edge's own have a lag of 0.5 s or more, so no other frame is passed over.

`TestAHostWithHalfAFrameLosesItsConnectionWithTheTrunk` failed again under load, with `the session is suspended`. By reading, the trunk's close had overtaken all pieces of the frame, and the edge was then right to keep the connection.
The test now ends the trunk only once the host has a part of the frame.
