# Bug 1700: the host that a VM is leaving gives it its old groups with newer rules

State: fixed

Found by the simulator, as soon as its load had security groups (U39). It has not been shown on real programs.

## How it showed

A VM is moved, its groups are changed, and one of its former groups is edited, all before its new host has announced it. Its old host, which delivers until then, gave the port the former group's new rules.
No state of the intent had those rights. In some seeds a wait for the change of groups also ended while that port had the old ones.

## Cause

Only a VM's own host is told its groups. The old host kept those that it knew, and went on giving the port each new version of the tenant's rules.

## Fix

Once the feed shows that such a VM has changed again, by its route or its label, its port keeps both its groups and its rules. As for any port that is behind, the host reports no later change of rules until the port has gone.

A change of only `untracked`, on the host that has the VM's block, is in no feed. The old host then tracks as before, until the move is announced.

## Test

`TestGroupSeeds` in `harness/sim`. Without the fix 78 of the first 300 seeds failed, and with it none of 1,200.

## Cost

After a double move, a wait for a change of that tenant's groups lasts until the VM is announced or given up. That was not timed.
