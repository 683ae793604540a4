# Bug 1550: a gateway announces a prefix that leads out by another, and its packets circle

State: fixed

Found by a tester (conn-4).

## How it showed

A second prefix that leads out was via gateway-2 alone, after a stop and a start of gateway-1's VM or by `prefix set`. None of 40 flows arrived, and 80 packets came back through the router 960 times.

## Cause

A gateway took each prefix that did not name its own VM for one that leads into the tenant.

## Fix

It neither announces nor routes into the tenant a prefix that names any gateway. That is a VM of the prefix that `--prefix` names, or one that was heard as a gateway and has not been stopped since.

## Cost

An address that one gateway serves itself is no longer announced by the others: the API does not tell that from a way out. A former gateway's VM must be stopped before its prefixes are announced.

## Test

`TestAGatewayAnnouncesNoPrefixOfAnother` in `harness/traffic`, and `gateway/gateway-announces-no-other-gateways-exit`.
