# Bug 1507: a start that was held up undoes the park of a VM that was parked already

State: fixed

Found by a tester of the connectors, with a real libvirt.

## How it showed

A domain that was off started on a cut-off host. An operator then parked its VM, which the host had parked before. When the cut healed, the host took it.

## Cause

A second park left no trace.

## Fix

An operator's park renews the VM's time of placing ([bug 1506](1506-held-up-claim-outlasts-the-history.md)), and still takes no seq. The service reads a parked VM afresh before it claims it. A park between that read and the claim is still overtaken, as if it had come first.

## Test

`TestAHeldUpStartUndoesNoSecondPark` fails without the fix. `checks/libvirt/held-up-start-undoes-no-park` failed twice without the fix, and passed its one run with it.

## Cost

One more read before a parked VM's move.
