# Bug 1828: a returning gateway undoes a `--drop`, and stays out of a second prefix after a restore

State: fixed

Found by a tester, with a real BIRD.

## How it showed

While a gateway had no router, the operator shut a second prefix that it had left. It came back, and opened that again.
And after the restore of a backup from such a time, it never joined that prefix again. None of 40 flows went out once the other gateway had lost its router.

## Cause

It took an empty prefix for one whose last VM had stopped. And it took the restored version for a write of the operator's.

## Fix

A gateway remembers another VM of the prefix, and stays out of an empty one while that VM runs. It also remembers since when only gateways have taken it out, and counts a version from that time as their work.

## What it cost

It stays out if that VM was stopped and started again while the gateway had no API. It opens a prefix that was shut if that VM was also stopped before the gateway had seen the drop.

## Test

Three cases of `TestAGatewayGoesBackOnlyWhereAGatewayTookItOut` fail without the fix, and so does `gateway/gateway-returns-to-a-second-prefix`, also with `CASE=restore`.
