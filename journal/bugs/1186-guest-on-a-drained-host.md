# Bug 1186: a guest that has migrated to a drained or full host is cut off

State: fixed

Found by a review of the documented limits (U19), in 87a1b11d.

## How it showed

The move got 409, and the guest had no traffic.

## Cause

A drain and the limit on a host are for choosing a host. They also refused the report that a guest was there already.

## Fix

From level 12, neither holds back the host's own token if it shows the VM's [ticket](1188-hosts-token-takes-any-vm.md). The highest limit, 4,096, still does.

## Test

`TestAGuestOnADrainedOrFullHostIsNotCutOff` in `internal/libvirt`, and `TestOnlyAHostsOwnWordPassesADrain` in `internal/control`.

## Cost

A drained host can gain VMs, and a host can be over its limit, if libvirt puts guests there.
