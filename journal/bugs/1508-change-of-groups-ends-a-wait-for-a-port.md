# Bug 1508: a change of a VM's groups ends the wait for its port

State: fixed

Found by a tester of the core, with real packets.

## How it showed

The batch `[move, set_groups]` with a wait got 200, though the VM had no port. So did the repeat of a lone move, once the VM's groups had changed.

## Cause

A host lists its VMs that lack ports by their latest seqs. The wait looked for the move's own, and took its absence for a wired port.

## Fix

The wait goes by the VM's present seq for as long as the VM stays on that host, and begins afresh if that has changed meanwhile.

## Test

`TestALaterChangeOnTheSameHostEndsNoWaitForAPort`, which fails without the fix, and `checks/routing/change-of-groups-ends-no-wait-for-a-port`.

## Cost

A wait looks each of its VMs up twice. That was not timed.
