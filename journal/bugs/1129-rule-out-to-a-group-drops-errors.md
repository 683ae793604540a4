# Bug 1129: a rule out to a gateway's group drops routers' ICMP errors

State: fixed

Found by a tester (packets-6).

## How it showed

A VM with `out to group gateways` sent UDP one way. "Fragmentation needed" was denied, so 0 of 20 large datagrams arrived.

## Cause

A flow had no set for its peer until a reply came, and an error from a third party gave it none.

## Fix

Until then, an error about an address outside the tenant's own networks is judged by the set of the VM that has passed it on.

## Test

`TestARoutersErrorPassesARuleOutToItsGatewaysGroup`, and `checks/security/routers-error-passes-a-rule-out-to-a-group`.
