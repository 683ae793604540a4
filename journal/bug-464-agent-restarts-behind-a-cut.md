# Bug 464: the VMs of a host whose agent restarts with no sound reflector in reach are cut off

State: open

## How it showed

Found by the tester of the routing fixes, with the audit's `small-tangle-70431`. Six agents were killed and restarted while they reached no sound reflector. They answered "not ready", and other hosts dropped their routes.
That broke B3 210 and 152 times in two runs, and 175 times at `0335f00`. No packet went to a wrong place. The guide described this, but it was not listed as a broken promise.

## Cause

An agent keeps its table only in its own memory. A new one has none until a sound reflector feeds it, and a host that is not ready counts as down. It does so with Linux too, by reading, although its kernel still has the routes.

## Fix

None was tried: there was no time. The agent would have to keep its whole table in its run directory, or take it back from the kernel.

## Test

`TestAnAgentThatRestartsWithNoReflectorInReachIsStillReached` is expected to fail. The same VMs are reached until the restart.

## Cost

Those VMs are out of reach until their host has a sound reflector again.
