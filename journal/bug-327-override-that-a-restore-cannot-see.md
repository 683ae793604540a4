# Bug 327: after an override that no reflector saw, the old server confirms writes beside a restored one

State: partly fixed. The restore can issue that override's seqs again

Found by a reader of the code, and shown by a developer's tests.

## How it showed

A server was overridden while no reflector and no host ran, and was then frozen. The reflectors came back, and a backup was restored.
When the old server thawed, the restored one reached it, and it still confirmed writes. Those are lost. The restored server had also begun the same epoch, and issued the same seqs.

## Cause

A restore takes the next epoch after any that the backup, the reflectors or the hosts know. So its roster was no newer than the old server's, which ignored it.
The reflectors refused the old server, but the override had let it do without them.

## Fix

A server that does without every reflector stops when it is shown a signed roster that has removed it, and has none of its fellow servers, whatever the version (`restoreWatch`).
The restored server goes on telling it until its own roster has the removal, so a restart and another override do not help it.
A server that has reflectors does not give way to a lower version. A restored server that was itself given up could otherwise stop a cluster that works.

**What is left.** The restore sees exactly what it would with no override, and overrides may have used any number of epochs. So no choice of epoch is sure to be later.
Even epochs for restores and odd ones for overrides would keep the numbers apart, but not in order, and would halve the 63. That was not built.
No host holds the repeated ids, or it would have told the restore. Until the restored server reaches the old one, that one confirms writes, as in [bug 53](bug-53-override-needs-a-reflector.md) and [bug P9](bug-P9-old-site-with-a-forgotten-reflector.md).

## Test

`TestAnOverriddenServerWithNoReflectorStopsWhenARestoredOneReachesIt`. Without the fix it printed `c1 has not stopped (<nil>), and a write through it got the error <nil>`.
`TestARestoreAfterAnOverrideThatNobodySawIssuesNoSeqAgain` does the same with real processes. Its look at the seqs is expected to fail.

## Cost

The restored server pings such an old one once a second, for as long as that keeps its roster.

## Second reading

On real processes, one server (1 run) and three (2 runs) were overridden with no reflector and no host, and frozen during a restore. After the thaw every old server stopped, and the restored one kept its writes.
In two of the runs the old ones first confirmed writes, for up to 0.43 s. That is the rest that is described above.
