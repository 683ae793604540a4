# Bug 1506: a claim that is held up for longer than the history takes a VM back

State: fixed

Found by a tester of the connectors, with a real libvirt.

## How it showed

A domain restarted on a cut-off host. Its VM was then taken by another host, or parked, and 132,000 other changes followed. When the cut healed, the first host took the VM.

## Cause

The time of a VM's last placing was looked up in the history, and a missing one counted as older than any arrival.

## Fix

From level 12 each VM holds that time itself, also through a restore.

## Test

`TestAHeldUpArrivalGivesWayAfterTheHistoryHasPassed` fails without the fix. `checks/libvirt/old-copy-takes-no-vm-after-a-long-cut` failed twice without the fix, and passed its one run with it.

## Cost

16 bytes for each VM in a control server's memory, and 8 in a snapshot.
