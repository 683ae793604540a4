# Bug 1152: a change of a VM's groups, saved as its agent goes away, cuts the VM off

State: fixed

Found by a tester (record-1).

## How it showed

A VM away from home went from one group that allowed all to another, half a second after its agent had stopped. 347 of 400 pings were lost, up to the last.

## Cause

The change looks like a move to the same host, so its route was pending until the agent announced it again. Senders gave up the old route after a second.

## Fix

A reflector takes such a change as announced if the one before it was. The wait still needs the host's own progress, and gets 202.

A move to a VM's own host still needs one, so it can lose its route in the same way. To treat it alike broke the simulator's invariant that every move is announced, and was undone.

## Test

`TestRaces/same-host.txt` in `reflector/rib`, and `security/change-of-groups-keeps-a-vm-reachable`.
