# Bug 1460: a move of a VM to its own host, just as that agent goes away, cuts it off

State: fixed

Found by reading, while [bug 1152](1152-change-of-groups-withdraws-a-route.md) was fixed.

## How it showed

A VM away from its block was moved to the host that it was on, just after that agent had been killed. It lost 1,094 of 1,690 pings, and all from a second after the move.

## Cause

The move made the route pending until its host announced it again, and senders gave up the old one.

## Fix

A reflector takes any change that leaves a VM at its port on its host as announced, if the change before it was.
To have senders keep the old route instead would not reach a host that starts meanwhile.

The simulator and the RIB's model asked for an announcement of the route's own seq, which is the bug stated as a rule.
They now ask that the same host has announced the same VM, and that the VM has not left it since.

## Test

`TestAVMThatIsMovedToItsOwnHostJustAsThatAgentGoesIsStillReached` in `harness/traffic`, and `TestRaces/own-host.txt` in `reflector/rib`.
