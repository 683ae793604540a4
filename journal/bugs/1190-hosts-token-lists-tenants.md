# Bug 1190: a host's token can learn the tenants' names

State: fixed

Found by a tester (api-5), in 87a1b11d.

## How it showed

Starts that named the ports next to its own VM's were refused with the names of 20 of 20 tenants.

## Cause

The token could name any port, and `port_taken` names the port's tenant.

## Fix

From level 12 it can name only the port in its [ticket](1188-hosts-token-takes-any-vm.md), and the refusal names no tenant to it. Nor can it tell whether a name that it guesses exists.

## Test

`TestAHostsTokenReachesOnlyTheVMsThatAreMeantForItsHost` in `internal/control`, and `checks/security/hosts-token-lists-no-tenants`.
