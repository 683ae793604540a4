# Bug 1662: a transient domain that ended after a backup is not parked after the restore

State: fixed

Found by a tester, as a lead. It was shown with the real intent and a stand-in for libvirt.

## How it showed

The restore put the VMs back on their host, where no guest ran, and they stayed there.

## Cause

The service forgot a domain that no longer existed as soon as its VMs had left. So it did an interface that was unplugged.

## Fix

It keeps its last 1,000 such records, and compares each once in a new epoch. It leaves a VM that an operator has put on the host since it left.

## Cost

One more file, which is written when a record ends, and up to 1,000 reads from a host after a restore.

## Test

`TestATransientDomainThatEndedAfterTheBackupIsParkedAgain` in `internal/libvirt`.
