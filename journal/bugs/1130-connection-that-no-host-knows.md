# Bug 1130: a connection that no host knows gets no replies under a rule with no port

State: open

Found by the author of the fix of [bug 1120](1120-first-group-keeps-a-forbidden-connection.md), whose price it is.

## How it showed

A VM with only `out` has a connection to port 443, and both ends' flows are lost. Its segments pass, and the server's are denied.

## Cause

A VM that sends from port A to port B is a client, whose replies are allowed, or a server, whose client is forbidden. The two histories give the same packets and the same state on every host.
So no design passes the one and drops the other, and Perch drops both.

## What was tried

The peer's host says who opened a connection, and a rule that names the port counts as evidence. That leaves only this case.
To take the lower port for the server's would let a client that picks a low port in to any high one.

## Test

`TestAConnectionThatNoHostKnowsGoesOnUnderARuleWithNoPort` is expected to fail.
