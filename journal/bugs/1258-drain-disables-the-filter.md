# Bug 1258: the guide's drain disables the filter, and the host boots with open ports

State: fixed

Found by a tester (ops-5).

## How it showed

After "Drain a host" and a boot, libvirtd ran and `perch-filter` did not. A guest behind a port pinged its host.

## Cause

The guide said `systemctl disable --now perch-host`, and that unit's `Also=perch-filter.service` acts on a disable too.

## Fix

The guide stops the agent, and starts it again. An agent that a boot starts on a drained host does no harm.

To drop `Also=` was weighed, and not done: every script that enables only `perch-host` would then leave libvirt free to start with no filter.
So whoever disables the agent by hand still disables the filter, and the guide says so.

## Test

`TestAHostKeepsItsFilterThroughTheGuidesDrain` gives the guide's commands to the real systemctl.
