# Bug 143: one machine's flood of handshakes slows every write, and can unseat the leader

State: partly fixed. It is left on a server with one processor, and for floods from many addresses

## How it showed

A host asked all three control servers for the roster, 250 times at once each and without pause. In a lab on two busy cores the leader changed.
A stranger does as well with no certificate, by sending one TLS hello again and again to port 7400 or 7401.

## Cause

Each hello costs the server a signature, and all were computed at once. So heartbeats and writes waited behind hundreds, as in bug 110. Only hosts' sessions with a reflector took turns.

## Fix

On both ports each address has one handshake computed at a time. The turn ends before the answer is sent, so a caller that stalls holds nobody up.

On one processor each handshake finds the turn free, and the line is the scheduler's. To yield after taking the turn should cure that, but would leave a busy server's honest callers only a few handshakes a second.

## Test

`TestOneAddressHasOneHandshakeComputedAtATime`, in `session` and in `callers`. Without the fix: `a second handshake from the same address was answered`, and `the second handshake of an address is computed beside its first`.
`TestAHeartbeatOvertakesHandshakesOnOneProcessor` is expected to fail.

In a lab, 250 hellos at a time were sent to the leader for 10 s. The time to save a move, as median and longest, in one run each:

| Leader's cores | Port | Before | After |
|--:|---|---|---|
| 2 | 7400 | 151 and 215 ms | 7 and 14 ms |
| 2 | 7401 | 95 and 206 ms | 7 and 16 ms |
| 1 | 7400 | 13 and 506 ms; the leader changed | 13 and 24 ms; the leader changed |
| 1 | 7401 | 310 and 421 ms | 234 and 346 ms |

## Cost

One address gets one processor's worth of handshakes: 5,000 a second in that lab.
