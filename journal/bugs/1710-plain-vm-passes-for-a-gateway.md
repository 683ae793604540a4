# Bug 1710: a gateway with another `--prefix` withdraws the prefixes of a plain VM in a default route

State: fixed

Found by a tester, with real packets, at 60407a89.

## How it showed

None of 40 flows came in, also after that route was deleted and the services restarted. The gateway of 87a1b11d announces them. The fix of bug 1670 caused it.

## Cause

`readForeign` took every VM of a default route for a gateway, with no word from it, and kept that until it saw the VM stop.

## Fix

A VM counts as a gateway only once it has spoken as one. The default route's gateways now speak to each that has made itself known to them. Each read forgets one whose VM has gone, or has another address.

## What it cost

Until two gateways have first met, which takes a second or two, each announces the other's prefixes, as 87a1b11d always does.

## Test

`TestAGatewayTakesNoPlainVMOfADefaultRouteForAnother` and `gateway/plain-vm-of-the-default-route` fail without the fix. `TestAGatewayAnnouncesNoFirstExitOfAnother` now has both directions.
