# Bug 1002: a host dials a reflector though one of its edges works

State: fixed

Found by the scenario `edge-lost`, now and then. A first fix was lost, and a developer found the cause again in the simulator.

## How it showed

One or two of a pod's three edges froze or were cut off, and hosts dialled reflectors. A pod may have 2,000 hosts, and such a loss is to cost the reflectors nothing.

## Cause

A host dials when its feed has been silent for 1 s. It left a silent feed only when another reflector showed that it lacked a change. So in a quiet time it dialled, though it had two good sessions.
It did the same if its feed's session ended, and the next that it preferred had a frozen edge.

## Fix

A host leaves a silent edge as it leaves a slow one. While its feed's edge has failed and another session could feed it, it waits for that one's next keepalive, and does not dial.

## Test

`TestNoHostDialsAReflectorWhileOneOfItsEdgesWorks`. Before the fix it stopped after 11 failed seeds, among the first 22 that it plays.

## Cost

When all edges freeze, a host dials 1 s after it last heard any of them, and not 1 s after it last heard its feed. That is still within 1 s of the freeze.
