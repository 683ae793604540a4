# Bug 1666: a wait for a parked VM's stop or move does not wait for the host that it left

State: fixed

Found by reading. It was not shown on the real programs.

## How it showed

A VM is parked, with no wait, just as its host is cut off. A wait for its stop could then get 200 while other hosts still took its packets from there.

## Cause

A wait looked for the old host in its own change, and that of a parked VM has none.

## Fix

It looks back in the history for the park, and waits as a wait for that would.

## Cost

One search of the history for each such request, which holds up no write.

## Test

`TestAChangeOfAParkedVMNeedsTheHostThatItLeft`.
