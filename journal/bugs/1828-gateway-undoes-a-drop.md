# Bug 1828: a returning gateway undoes a `--drop`, and stays out of a second prefix after a restore

State: partly fixed. The fix can keep a gateway out wrongly

Found by a tester, with a real BIRD.

## How it showed

While a gateway had no router, the operator shut a second prefix that it had left. It came back, and opened that again.
And after the restore of a backup from such a time, it never joined that prefix again. None of 40 flows went out once the other gateway had lost its router.

## Cause

It took an empty prefix for one whose last VM had stopped. And it took the restored version for a write of the operator's.

## Fix

A gateway remembers another VM of the prefix, and stays out of an empty one while that VM runs. It also remembers since when only gateways have taken it out, and counts a version from that time as their work.

## What it cost

It stays out if that VM was stopped and started again while the gateway had no API, or did not run. A tester saw 0 of 40 flows go out then, where 87a1b11d passes all. The fix stays, as to undo a confirmed drop is worse. To tell the two apart, a gateway must know when that VM started.
It opens a prefix that was shut if that VM was also stopped before the gateway had seen the drop.

## Test

Three cases of `TestAGatewayGoesBackOnlyWhereAGatewayTookItOut` fail without the fix, and so does `gateway/gateway-returns-to-a-second-prefix`, also with `CASE=restore`.
`TestAGatewayGoesBackAfterItsCompanionWasStoppedAndStarted` is expected to fail, and so is `gateway/gateway-returns-after-its-companions-restart`.
