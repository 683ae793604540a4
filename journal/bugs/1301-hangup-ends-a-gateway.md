# Bug 1301: SIGHUP ends `perch gateway`

State: fixed

Found by a tester (connectors-14).

## How it showed

At SIGHUP the gateway left its prefix and ended, where every other daemon runs on.

## Cause and fix

Its command did not call `settings.IgnoreHangups`. Now it does.

## Test

`TestTwoTenantsWithTheSameAddressesLeaveByTheirOwnGateways` in `harness/traffic` sends a gateway SIGHUP before its other faults.
