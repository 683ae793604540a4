# Bug 1262: the console traces another prefix than the one that was chosen

State: fixed

Found by a tester (client-9).

## How it showed

100.64.0.0/10 with no VM was "Reachable", by way of 100.64.0.0/16. 10.0.0.0/8 with a VM was "Unreachable" in a tenant with 10.0.0.0/16.

## Cause

The console traced a prefix's first address, which may lie in a longer prefix or the tenant's own CIDR.

## Fix

It gives the server the CIDR, and that takes the first address which follows the prefix. It passes over at most 256 blocks, and then asks for an address.

## Test

`TestAPrefixIsTracedAtAnAddressThatFollowsIt`, and the console's test in a browser, which now has a prefix inside another.
