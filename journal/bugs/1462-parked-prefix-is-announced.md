# Bug 1462: a prefix whose VMs are all parked is still announced

State: fixed

Found by reading.

## How it showed

A pool's only VM was parked. A minute later the router still sent its packets to the gateways, whose hosts dropped them.

## Cause

A gateway counted a prefix's VMs. A park changes no prefix, so it neither knew of one nor looked again.

## Fix

A read of a prefix lists its `parked` VMs. A gateway reads its tenant again when a VM of a prefix is parked or brought back.

## Test

`TestAPrefixWhoseVMsAreAllParkedIsNotAnnounced` in `harness/traffic`.
