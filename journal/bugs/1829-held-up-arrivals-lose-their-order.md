# Bug 1829: held-up arrivals undo an operator's move, or give a VM to the older copy of its domain

State: fixed

Found by a tester, with a real libvirt.

## How it showed

A domain started on two hosts in turn while their services were away, and the first host's returned first.
If the operator had moved the VM to that host meanwhile, the second host took it. If the VM had been stopped before, the first host kept it.

## Cause

The first host's move replaced the time of the operator's by its own, earlier one. And its start was dated when it was saved.

## Fix

A held-up move to a VM's own host keeps a later placing. A start is dated by the guest's arrival, as a move is.

## Test

`TestHeldUpArrivalsKeepTheirOrder` and `TestAHostsStartCountsFromItsGuestsArrival` fail without the fix. `libvirt/held-up-claim-keeps-the-order-of-events` has both cases.
