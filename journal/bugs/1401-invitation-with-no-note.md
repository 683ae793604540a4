# Bug 1401: a copy of a single server's disk loses an invitation that was confirmed with no reflector in reach

State: cannot be fixed

Found by a developer, by reading. It was the lead U12.

## How it showed

In a test of the store. The only control server is cut from every reflector, and confirms a reflector's invitation. Its data directory is put back from a copy that was made during the cut.
The cut heals, no reflector has restarted, and the server goes on without the invitation. That breaks D15.

## Cause

With no reflector in reach, a reflector's invitation and a change of the roster need no note, or dead reflectors could not be replaced.

It is narrower than it was thought to be. With no note every server must have the entry, and several servers wait unless one of them has kept its disk. An empty disk is older than the reflectors' notes, so it waits too.
A single server with no reflector in reach lets no member count without an override, and removes none that counts. So what can be lost is a reflector's invitation, its joining, or the removal of a member that is still `joining`.

## Fix

None is possible. Take two runs, in both of which the cut begins and the copy is then made.

1. The invitation is confirmed, the server dies, and it starts on the copy.
2. The server dies, and it starts on the copy.

It has the same files in both, and the reflectors have heard the same. In the second it must go on: a single server's copy waits only if a reflector has restarted (D17).
And in the first it must invite, as it cannot tell the cut from the death of every reflector (D21). A flag for such invitations would lose the same write.

## Test

`TestACopyOfASingleServerLosesNoInvitationThatHasNoNote` is expected to fail. `TestCopiesOfSeveralServersLoseNoInvitationThatHasNoNote` passes.

## Cost

None.

## Second reading

The proof holds, by reading. It rests on two promises: a single server invites with no reflector in reach (D21), and goes on from a copy if no reflector has restarted (D17).
The second is a choice, for the server does know that its disk is a copy. If every copy waited for an override, the invitation would be lost all the same, but with the operator's consent. No node holds it, so no design could bring it back.
