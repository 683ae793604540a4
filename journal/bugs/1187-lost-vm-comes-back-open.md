# Bug 1187: `perch libvirt` brings a lost VM back in the groups of stale metadata

State: fixed

Found by a review of the documented limits (U23), in 87a1b11d.

## How it showed

A VM joined a security group after its domain's metadata was printed. A restore lost the VM, and the service started it in no group.

## Cause

The metadata was all that the service had.

## Fix

The service records each VM's groups as it reads them. The agent keeps a file of its VMs' seqs for each epoch. That tells the service when to read a VM again, and after a restore whether its record is the VM's last state.
If it is not, the service starts nothing, and logs the command for an admin.
One later seq is taken for the service's own move, if that got no answer. After a restore, the servers' check for `more_open` covers that case too.

## Test

`TestALostVMComesBackNoMoreOpenThanItWas` and `TestALostVMThatWasInNoGroupComesBackSo` in `internal/libvirt`, and `TestALostVMComesBackInTheGroupsThatItHad` in `harness/traffic`.

## Cost

A lost VM whose domain was off at the restore needs an admin's start, as no host hears of a parked VM's groups. An agent of 87a1b11d keeps no such file, and the service then trusts its last reading.

## Not chosen

To read every VM each minute would take 20,000 reads a second at 1.2 million VMs, and still miss the last minute.
