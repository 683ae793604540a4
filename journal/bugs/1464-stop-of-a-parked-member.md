# Bug 1464: the wait for a parked member's stop leaves out a headless host

State: fixed

Found by a tester (record-5).

## How it showed

A host whose agent was away had two VMs of a prefix. One was parked and then stopped, and that wait got 200, although the host lacked both changes.

## Cause

The wait needed the host that the stop took the VM from, and a parked VM has none.

## Fix

It needs each absent host that has another VM of those prefixes.

## Test

`TestAServerWithNoVerdictsTakesAnAbsentHostForHeadless`, and `routing/stop-after-a-park-waits-for-a-headless-host`.
