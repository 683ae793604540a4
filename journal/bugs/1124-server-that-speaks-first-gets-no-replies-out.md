# Bug 1124: a server's connections die when it joins its first group, or is parked

State: fixed

Found by a tester (packets-4).

## How it showed

The rules were `in tcp 80` and `out to group db`. If the server sent first after the change, none of its segments arrived again.

## Cause

Its segment left as unsettled, and began a flow with the server as its opener. The client's segments never corrected that.

## Fix

See [bug 1120](1120-first-group-keeps-a-forbidden-connection.md). A parked VM's flows also [wait for it](1127-flows-give-up-on-a-late-port.md).

## Test

`TestAFirstGroupEndsWhatItForbidsAndNothingElse`, `TestAfterFlowsAreLostOnlyTheirTrueOpenersGetReplies`, and `checks/security/connection-outlasts-the-first-group`.
