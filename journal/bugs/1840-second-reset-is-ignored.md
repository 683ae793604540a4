# Bug 1840: a resumed leader does not wait for a reflector whose connection was also reset just before the snapshot

State: fixed

Found by a second reader of the fix of [bug 130](130-witness-is-outvoted.md). That fix was never released.

## How it showed

In a test of the store, with one server and with three: a write was confirmed on the older history.

## Cause

One witness could begin a probation only once in 3 s, so that one whose connections keep dying stops no writes. That also held if it had answered in between.

## Fix

A reset always counts if the witness has answered since the last one. Writes pass at each such answer.

## Test

The cases "again" of `TestAResumedLeaderWaitsForAWitnessThatResetsItsConnection` failed without the fix. `TestAWitnessWhoseConnectionDiesAfterEachAnswerStopsNoWrites` holds the other side.

## Cost

Writes wait for a new connection after every reset, for up to 1 s.
