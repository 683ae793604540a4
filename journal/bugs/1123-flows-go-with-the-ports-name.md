# Bug 1123: a VM that takes over a port inherits its flows, in any tenant

State: fixed

Found by a tester, by reading.

## How it showed

A start that named a stopped VM's port and address, which after a restore can be in another tenant, got replies in that VM's flows, through a group that lets nothing in.

## Cause

Flows are keyed by the port's name alone, and were freed a minute or two after the port had gone. A handover named only the port, the tenant and the address.

## Fix

Each port's flows have a record of their owner: the tenant, the address and the seq of its start. The agent deletes the flows before it wires the port for another VM, and a handover names the owner.
A start that brings back a VM which a restore has lost keeps them, as its guest is the same.
A longer key would have lost every live flow at the upgrade.

## Test

`TestANewVMInheritsNoFlow` and `TestAPortsFlowsPassOnlyToTheSameGuest`.
