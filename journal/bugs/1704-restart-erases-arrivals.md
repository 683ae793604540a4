# Bug 1704: an agent's restart erases the times at which domains arrived

State: fixed

Found by a tester, with a real libvirt.

## How it showed

Domains started while `perch libvirt` was away, and the agent then restarted. When the service returned, one domain took its VM from a later copy. Another, whose VM had been stopped before it began, got none.

## Cause

The new agent replaced the file of attachments with those that it had seen itself.

## Fix

It keeps the file's entries of the same boot whose devices are still there.

## Test

`TestAnAgentsRestartKeepsTheTimesOfArrivals`, and `libvirt/agents-restart-keeps-arrivals-times`.

## Cost

One more listing of the devices at a start, on a host that runs `perch libvirt`. Nothing waits for it.
