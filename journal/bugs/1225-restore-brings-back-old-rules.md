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

At first the reflectors had this only in memory, and only for VMs that run. They now remember each VM whose groups have changed, also once it is parked or stopped, and keep those and all rules in a file.
A tester found that a restore emptied that list, so a second one reopened the VM if the reflectors had restarted in between. It now keeps the VMs that the backup has (`TestARegroupedVMIsRememberedThroughARestore`, `security/second-restore-keeps-a-vm-closed`).

A tester found two drops that the fix had brought (ops-1, ops-3). A headless host closed the port of a VM in `restored-N`: helpers now [bring it that group](891-new-combination-is-unknown.md).
And a VM that was untracked at only one of the two times came back with neither flows nor rules for its replies. It is now tracked, if its untracked rules allowed all of those replies. ICMP errors about its flows then pass too.

## What it cost

Some packets that both states allow are dropped until the changes are made again: those that one allows by a group and the other by a CIDR or by another group, those of a rule that had moved between two groups of a VM, those past a limit on rules, and the replies of such a VM if its untracked rules allowed only some.
While groups change, each reflector rewrites and syncs its file up to once a second. A stolen reflector can have a restore close anything. A second restore keeps closed what the first has closed.

## What is left

Nothing is kept closed if every reflector has restarted and lost its file, nor what was closed in the last moments before all of them were killed. One that is asked to stop writes its file first (`TestARestoreOpensNoGroupThatWasDeletedOrMadeAgain`). To write the file before each confirmation would put all rules through a sync for every write.
A backup of level 10 can hold no groups.

No cure covers the expected failure. Its cluster has no host, so the backup and every disk that is left are the same whether that write narrowed the group or left it as wide.
Where hosts run, they have the last rules too. But a restore cannot believe one host, and to ask many was not tried.

## Test

`TestARestoreOpensNothingThatWasClosed` and `TestARestoreOpensNothingOnceEveryReflectorHasRestarted` on real processes, and `TestARestoredVMPassesOnlyWhatBothTheBackupAndTheLastStateAllow`.
`security/restore-keeps-a-headless-vm-that-joined-a-group-reachable`, `security/restore-keeps-the-replies-of-a-vm-that-was-untracked` and `TestAVMThatWasUntrackedAtOneTimeKeepsItsReplies`.
`TestARestoreOpensNothingOnceEveryReflectorHasLostTheGroups` is expected to fail.
