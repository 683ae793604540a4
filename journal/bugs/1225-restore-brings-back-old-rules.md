# Bug 1225: a restore gives the backup's VMs the backup's rules, so what was closed since is open

State: partly fixed

Found by reading the guide to a restore (U23).

## How it showed

A group was narrowed after the backup. After the restore its VMs took the packets that the old rules allow. The same goes for a VM that had joined its first group, or left one.

## Cause

D47: a restore gives the backup's state.

## Fix

A packet that the backup allows and the last state forbids cannot be both delivered, as D47 has it, and dropped. The decision is that a VM which comes back must not be more open than it was. `--reopen` gives D47 to the letter.

As for [bug 1224](1224-lost-vm-comes-back-open.md), the restore asks the reflectors. They tell it every group's rules, and the groups of each VM that has changed.

- Each group keeps what it allowed both in the backup and at the end.
- A VM stays in each of the backup's groups that it was still in, or that gives it nothing which it had lost.
- If those lack something that it was allowed at both times, it also gets a group `restored-N` with that.

The restore names the groups and the VMs that it has changed. To close those ports altogether would drop what both states allow, against N36.

## What it cost

Some packets that both states allow are dropped until the changes are made again: those that one allows by a group and the other by a CIDR or by another group, those of a rule that had moved between two groups of a VM, and those past a limit on rules.
A headless host closes the port of a VM whose new set it lacks. A stolen reflector can have a restore close anything. A second restore keeps closed what the first has closed.

## What is left

The reflectors have this only in memory, and only for VMs that run. So nothing is kept closed if all have restarted, and a VM that was parked or stopped comes back in the backup's groups, though with those groups' narrowed rules.
A backup of level 10 can hold no groups. Hosts have the last rules too, and reflectors could write them to their disks. Neither was tried.

## Test

`TestARestoreOpensNothingThatWasClosed` on real processes, and `TestARestoredVMPassesOnlyWhatBothTheBackupAndTheLastStateAllow`. `TestARestoreOpensNothingOnceEveryReflectorHasRestarted` is expected to fail.
