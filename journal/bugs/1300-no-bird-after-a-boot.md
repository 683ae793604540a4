# Bug 1300: a gateway that is set up from the package has no BIRD after any boot

State: fixed

Found by a tester (ops-4), with the package under systemd.

## How it showed

BIRD failed with `Unable to match pattern /run/perch-gateway/*.conf`, at the set-up and at every boot. `perch gateway` only logged that it waited.

## Cause

BIRD refuses to include from a missing directory. Only `perch-gateway.service` made it, and that starts after BIRD.

## Fix

The package has systemd-tmpfiles make the directory, at its installation and at each boot. So every machine with the package has one more empty directory.

## Test

`TestBIRDTakesTheShippedConfigurationAfterABoot` in `deploy`.
