# Bug 1710: a gateway with another `--prefix` withdraws the prefixes of a plain VM in a default route

State: open

Found by a tester, with real packets, at 60407a89.

## How it showed

None of 40 flows came in, also after that route was deleted and the services restarted. The gateway of 87a1b11d announces them. The fix of bug 1670 caused it.

## Cause

By reading: `readForeign` takes every VM of a default route for a gateway, with no word from it, and keeps that until it sees the VM stop.

## Fix

None has been tried.

## Test

`TestAGatewayTakesNoPlainVMOfADefaultRouteForAnother` is expected to fail, and so is `gateway/plain-vm-of-the-default-route`.
