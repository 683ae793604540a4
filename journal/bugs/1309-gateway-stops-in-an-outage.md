# Bug 1309: a gateway that is stopped while the API is away stays in for good

State: fixed

Found by a tester (client-5).

## How it showed

One was shut down while the servers had no majority. 70 s after they were back it was still in both prefixes.

## Cause

The other gateway forgot its request to leave when one write failed.

## Fix

A gateway keeps a request until it is saved, or the asker says that it can carry packets again.

## Test

`TestGatewaysRestartAndStopWithNoAPI` in `harness/traffic`, with real BIRD.
