# Bug 399: the Go client gives up after a 408

State: fixed

## How it showed

Found by the tester of the clients and connectors, as a lead with no script. A write whose body reached one server too slowly was called refused, although another server would have saved it.

## Cause

The client took every 4xx but 429 for an answer that any other attempt would get too.

## Fix

After a 408 it asks the next server, as after a 503.

## Test

`TestOutcomes/first_too_slowly_reached` got `refused` without the fix. Nobody else has tried to break the fix yet.

## Cost

A body that is too slow for every server is sent again until the client's patience ends.
