# Bug 08: no reflector has noted a write, two control servers go back, and the write is lost

State: fixed

## How it showed

`checks/run known/unnoted-write`. All three servers confirm a write while they reach no reflector. One dies, and two return from snapshots. They answer 404.

## Cause

What every server had was confirmed with no note. Notes trailed the log by up to 50 ms, or for as long as no reflector was reached. So nothing made the two wait for the third.

## Fix

A write is confirmed only once a reflector has noted it (`store/noted.go`, `store/acknowledge.go`). The leader takes the note, for whichever server answers.

- The servers are asked for their commit records *after* the note. In the other order, the model lets two of them go back in between, and loses the write.
- While no server is at work, a restarted one waits for every reflector, since any one may be all that knows.
- A server that reaches too few reflectors keeps the write out of the log, so the answer is a 503 that names them. Only writes that were already under way get 504.
- While no reflector is in reach, a reflector's invitation and joining, and changes of the roster, do without a note. Otherwise dead reflectors could never be replaced.

The model also showed a limit. If the two that went back hear from the third, and that one had lagged, they wait only 250 ms for the reflectors.
If all that noted the write are silent then, nobody who knows of it is left to ask.

## Test

`TestTwoOldServersWaitForTheOneWitnessThatKnows`. Without the fix: `c2 would vote for a log that lacks the write`. `TestEveryServerAndOneWitnessConfirmAWrite` has the 503,
and `TestAReflectorIsBroughtInWhenAllAreDead` the exception. The guard's model now has the note and the records (`mostGoBack`), and `TestEveryRuleIsNeeded` leaves each out.

## Cost

No write is taken while no reflector runs, not even a token's revocation: see [P1](bug-P1-one-reflector-is-enough.md). Reads go on. Control servers have a new call, `Note`.

