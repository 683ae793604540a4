# Bug 137: in a large fleet, a host can take 15 s to find the reflectors that replaced its own

State: open

## How it showed

It is what is left of [bug 41](bug-41-replaced-reflectors.md). A host whose reflectors have all been replaced waits for its turn to ask a control server, 5 to 15 s in a fleet of 4,000.
It is owed the changes within 3 s. Only after a cut that outlasts that wait, and if none of its old reflectors answers, does it ask at once.

## Cause

A host cannot tell that its reflectors were replaced from their being dead, which every host sees at the same time. Each question costs a server a handshake, so a fleet asks only 400 times a second.

## Fix

None is in. To ask in time would be about 4,000 handshakes a second on the control servers whenever the reflectors are away, or most servers are, which is when those must recover.

Left to try: a question that needs no handshake, such as a datagram that a server answers with its roster's version. It could not be tried at 4,000 hosts in the time that was left.

## Test

`TestAHostOfALargeFleetFindsNewReflectorsInTime`, with real daemons, is expected to fail. It requires that the host does find them.

## Cost

None.
