# Bug 452: a link between control servers that drops only large packets gets no detour

State: open

## How it showed

Found by the tester of the core, first under random faults with five servers. The link between the leader and one follower dropped packets of over 1,500 bytes, as with a wrong MTU.
From 4 to 20 s after the fault, that follower answered 503 to 47 of 165, 16 of 165 and 22 of 164 writes in three runs, and to reads too. It ended when the lead happened to move to the third server.
With a whole cut, 0 of 164 failed. With only small entries, 0 of 161 and 0 of 162 did.
In a fourth run, by a developer, the lead did not move: 109 of 162 writes failed (one with 504), and 140 of 162 reads. `perch status` said `DEGRADED`. So it can last as long as the fault does.

That breaks D3. Nothing is lost, and a client can use another server.

## Cause

A connection that has missed its ping is dialled again after 50 ms (`internal/link/link.go`). The handshake and the pings are small, so the direct path is up again, and is preferred until the next large call stalls it.

## Fix

None was built. A link could prefer a detour for some seconds after its direct path has timed out twice in a row. But servers that are short of processors miss pings too, and detours would add handshakes
and copying just when they can least bear it ([bug 54](bug-54-floods.md)). So that remedy needs runs under overload and over slow links, which were not made.

Put the MTU right, or cut that link altogether.

## Test

`TestADetourPassesAPathThatDropsLargePackets` is expected to fail. The tester's script is `checks/run link-that-drops-large-packets`.

## Cost

None, as nothing changed.
