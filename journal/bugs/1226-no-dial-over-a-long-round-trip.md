# Bug 1226: no dial succeeds over a round trip of more than 500 ms

State: fixed

Found by the tester who kept a record of requests (record-3).

## How it showed

With 600 ms between the control servers and the reflectors, writes went on over the old connections. Once each reflector had restarted, all got 503. That broke N27, D3, D23 and N25, in 3 runs of 3.

## Cause

Each attempt to connect ended after 500 ms, so that a node tries again soon after a cut.

## Fix

The dial still fails then, but one attempt for each destination goes on for up to 1.5 s. The next dial takes its connection. That holds for servers, edges and hosts alike.

A longer timeout would have delayed the return after every cut, and a host's fallback from a silent edge.

## Test

`TestDialsGetThroughALongRoundTripAndStillFailSoon`, and `checks/run long-round-trip`.

## Cost

During a cut a node has up to two sockets open for each destination, and not one. On such a link the first dial still fails, so a command that dials a member only once, as `perch restore` does, must be run nearer to it.
