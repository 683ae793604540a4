# Bug 1256: the edges of a removed reflector never stop

State: fixed

Found by a tester (core-4).

## How it showed

`perch member remove` of a dead reflector left its edges running, and dialling it, in 4 runs of 4. With a live one it did in 2 of 4.

## Cause

An edge heard of the roster only on its trunk.

## Fix

An edge with no trunk asks a control server for the roster.

## Test

`TestTheEdgeOfADeadReflectorStopsWhenThatIsRemoved`, and `checks/routing/removed-reflectors-edge-stops`.

## Cost

One handshake with a control server every 2 s, for each edge that has no trunk.
