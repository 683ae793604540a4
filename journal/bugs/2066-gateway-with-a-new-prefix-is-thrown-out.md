# Bug 2066: a gateway that is restarted with another `--prefix` is taken out of it without end

State: fixed

Found by a tester, with a real BIRD.

## How it showed

Of three gateways of the default route, two were restarted with `--prefix partner`. The third took them out of that, and they put themselves back: 13 to 30 writes a second. 87a1b11d makes none.

## Cause

The third still had them as its peers. What they said of another prefix was no sign of life, so they seemed to have left and ended.

## Fix

A peer that names another first exit is a peer no longer, and counts as a gateway of that prefix.

## Test

`TestAPeerThatGetsAnotherFirstExitIsLeftInIt` and `gateway/gateway-takes-another-prefix` fail without the fix.
