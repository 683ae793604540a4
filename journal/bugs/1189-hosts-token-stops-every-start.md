# Bug 1189: a host's token can stop every start in the cluster

State: fixed

Found by a tester (api-4), in 87a1b11d.

## How it showed

The token started and parked VMs until the cluster had as many parked as [it allows](762-parked-vms-have-no-bound.md). Every other start then got 409 `full`.

## Cause

It could start any number of VMs in any tenant.

## Fix

From level 12 it can start only a VM whose [ticket](1188-hosts-token-takes-any-vm.md) it has.

## Test

`TestAHostsTokenReachesOnlyTheVMsThatAreMeantForItsHost` in `internal/control`, and `checks/security/hosts-token-stops-no-start-elsewhere`.
