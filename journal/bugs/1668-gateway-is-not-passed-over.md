# Bug 1668: a gateway that cannot carry packets is not passed over, after a restore or in a prefix of its own

State: fixed

Found by a tester (conn-4, conn-5), with a real BIRD.

## How it showed

A restore put a gateway that had been shut down back in its prefix, and it stayed. And one that lost its router and the API stayed in a second prefix that the other gateway was not in.

## Cause

The other gateway had already judged that silence, which it does only once. And it wrote only the prefixes that it was in itself.

## Fix

It judges a silence anew when its own VM gets a new seq, as at a restore. And it takes another gateway out of any prefix that names that one.

## Cost

A silent gateway that has put itself back is also demoted again when the other's VM moves.

## Test

`TestASilentGatewayThatARestorePutsBackIsPassedOver`, `TestAGatewayTakesAnotherOutOfAPrefixThatItIsNotIn`, and `gateway/gateways-pass-over-one-that-cannot-carry`.
