# Bug 2069: a domain with flawed metadata that starts leaves another's VM parked

State: fixed

Found by a tester, with a real libvirt.

## How it showed

A domain whose metadata lacked its tenant started while the service ran. Another later started while the agent and the service were away. It gave way to a park from long before.

## Cause

The time until which the service has watched ([bug 1822](1822-service-says-it-watched-what-it-missed.md)) stops short of an arrival that is in no record. That of a flawed domain never is.

## Fix

That time takes no account of a domain while its metadata cannot be read.

## Test

`TestADomainWithFlawedMetadataCountsAsWatched` and `libvirt/running-flawed-domain-cuts-off-no-other` fail without the fix.
