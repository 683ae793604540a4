# Bug 1670: packets circle when a tenant has a gateway with another `--prefix`

State: fixed

Found by a tester (conn-6), with a real BIRD.

## How it showed

The gateways of `default` announced `partner`, the way out of a third. None of 40 flows arrived, and the router forwarded 1,040 packets for 160.

## Cause

A gateway knew as gateways only the VMs of its own `--prefix`.

## Fix

One whose `--prefix` is no default route also speaks to the VMs of the default route. They take it for a gateway if it is in the prefix that it names.

## Cost

Two gateways with different values of `--prefix`, of which neither is a default route, still do not know each other. The guide says how to filter those.

## Test

`TestAGatewayAnnouncesNoFirstExitOfAnother` in `harness/traffic`, and `gateway/gateways-pass-over-one-that-cannot-carry` with `CASE=pairs`.
