# Bug 1833: a gateway does nothing while the API is slow

State: fixed

Found by a tester, with delayed links.

## How it showed

With the reflectors 600 ms from the servers, every request succeeded. But a gateway with no BIRD was still in its prefix after 40 s.

## Cause

A read of the tenant takes two requests, and one more for each gateway. They had 2 s together, and nothing is written until a read is whole.

## Fix

Each answer to a step's first read renews the 2 s. A single request that takes longer still counts as no API.

## What it cost

BIRD is not asked during such a read.

## Test

`TestAGatewayReadsItsTenantFromASlowAPI` and `gateway/gateway-leaves-while-the-api-is-slow` fail without the fix.
