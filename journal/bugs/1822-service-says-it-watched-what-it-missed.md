# Bug 1822: an arrival that `perch libvirt` has missed twice undoes a park

State: fixed

Found by a reader of the fix of bug 1663, and shown in a unit test.

## How it showed

A domain started while the service and the agent were away, and its VM was then parked. The service started, and ended before it had looked at that domain. At its next start it took the VM.

## Cause

Each second the service saves until when it has watched. That did not wait for a domain's first observation, or for an arrival's record to be saved.

## Fix

It waits for both, but not for a domain whose metadata cannot be read. A tester showed that one such domain then left another's guest parked (`TestADomainWithFlawedMetadataCountsAsWatched`, `libvirt/flawed-domain-cuts-off-no-other`).

## What it cost

One more write of a small file for each arrival, with no sync.

## Test

`TestTheServiceHasNotWatchedADomainThatItHasYetToLookAt` fails without the fix. No test ends the service between an arrival and its record.
