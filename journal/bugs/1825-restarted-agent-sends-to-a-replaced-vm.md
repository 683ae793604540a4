# Bug 1825: a restarted agent sends to a stopped VM for 5 s

State: fixed

Found by a tester, with real packets.

## How it showed

A VM was replaced as in [bug 1824](1824-replaced-vm-is-heard.md), while a second agent was away too. That one came back, the stop's wait got 200, and its VMs reached the stopped VM for over 4 s more.

## Cause

A new agent keeps an owed route for 5 s if its kernel sends that address to that host. It cannot tell that the kernel's route was for an earlier VM.

## Fix

It keeps none to a host that is cut off. One that is up has let the earlier VM go.

## What it cost

If an agent restarts just after a restore, or after all reflectors have lost their disks, its routes to the VMs that had moved to a headless host drop until pings have confirmed them.

## Test

`TestACutOffHostNeitherSendsNorGetsThePacketsOfAVMThatItHasNotAnnounced` and `routing/restarted-agent-delivers-to-no-stopped-vm` fail without the fix.
