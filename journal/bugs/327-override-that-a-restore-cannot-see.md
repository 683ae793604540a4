# Bug 327: after an override that no reflector saw, the old server confirms writes beside a restored one

State: partly fixed. A restore's seqs are lower than those of a third such override. No design with these epochs passes every one

Found by a reader of the code, and shown by a developer's tests.

## How it showed

A server was overridden while no reflector and no host ran, and was then frozen. The reflectors came back, and a backup was restored.
When the old server thawed, the restored one reached it, and it still confirmed writes. Those are lost. The restored server had also begun the same epoch, and issued the same seqs.

## Cause

A restore took the next epoch after any that the backup, the reflectors or the hosts knew. So its roster was no newer than the old server's, which ignored it.
The reflectors refused the old server, but the override had let it do without them.

## Fix

A server that does without every reflector stops when it is shown a signed roster that has removed it, and has none of its fellow servers, whatever the version (`restoreWatch`).
The restored server goes on telling it until its own roster has the removal, so a restart and another override do not help it.
A server that has reflectors does not give way to a lower version. A restored server that was itself given up could otherwise stop a cluster that works.

A restore now begins far into its epoch, and an override at the start of one (`BeginRestoredEpoch`). The restore passes over half of the seqs, which is 14 years at the peak, and 1,024 more host ids.
It passes over seven eighths of the tenant ids, as an override's count may jump by three quarters. So its seqs, and with them ports and MACs, are past those of an unseen override in the same epoch, and differ from those of any in later epochs.

A restore also leaves out one epoch (`epochAfter`). So all its numbers are past those of one unseen override, and its seqs are past those of two.

**What is left.** Its count of tenant ids can [jump](../../docs/rollback.md#hosts-that-return-late) and wrap round, so they are in no order with a second override's. But a server that no reflector has answered since its override creates no tenant.

And unseen overrides may have used up three epochs or more. The restore's numbers are then lower than their last, and a later override of the restored cluster can issue those again.
Some number of overrides defeats any restore, while each override begins an epoch (D20) and seqs have room for 63. Let a restore that knows of no override begin the epoch e, and take two runs.

1. With no reflector and no host running, a server is overridden e + 1 times, and a client reads its seq. It is lost.
2. It is lost before the first of those overrides.

The restore sees the same in both, so it begins e in both. In the second the restored cluster must be able to take an override or another restore, so e is below 63, and the first run is possible. There its seqs are lower than the one that was read.
That e is 2 is a choice, and the proof does not cover it: a cluster can be restored about 63 / e times, and a restore is far likelier than a third override in a row with every reflector and host down.
To limit unseen overrides would leave a cluster with no reflector no way on after a restart ([bug 134](134-override-ends-at-a-restart.md)).
Nor can a repeated override keep its epoch. Take a snapshot of the server's disk after the first override, and two runs.

1. A new reflector joins, and hosts get changes of that epoch. They go out of reach, and the server starts from the snapshot and is overridden.
2. The server only restarts, and is overridden.

It has the same disk and hears nobody in both. In the first it must begin an epoch, or it would issue the seqs that those hosts hold. So it does in the second.

No host holds those ids, or it would have told the restore. Until the restored server reaches the old one, that one confirms invitations, joins and changes of members, as in [bug 53](53-override-needs-a-reflector.md) and [bug P9](P9-old-site-with-a-forgotten-reflector.md).
Until then it has got the same packets as in a run with no restore, in which it must let its reflectors be replaced (D21).

## Test

`TestAnOverriddenServerWithNoReflectorStopsWhenARestoredOneReachesIt`. Without the fix it printed `c1 has not stopped (<nil>), and a write through it got the error <nil>`.
`TestARestoreAfterAnOverrideThatNobodySawIssuesNoSeqAgain` does the same with real processes. It first showed the repeated seqs, and fails without the new start, as does `TestARestoredEpochBeginsPastAnOverridesOfTheSameNumber`.
`TestARestoreAfterTwoOverridesThatNobodySawIssuesLaterSeqs` printed `the seq 412316860417 is no later than 549755813888` while no epoch was left out.
`TestARestoreAfterThreeOverridesThatNobodySawIssuesLaterSeqs` shows what is left, and is expected to fail.

## Cost

The restored server pings such an old one once a second, for as long as that keeps its roster.
An epoch that a restore begins has half as many seqs, and its tenant ids go on from the epoch's first after 32,768. Each restore skips 3,072 host ids, and not 1,024.
A cluster can be restored 32 times, and not 63.

## Second reading

On real processes, one server (1 run) and three (2 runs) were overridden with no reflector and no host, and frozen during a restore. After the thaw every old server stopped, and the restored one kept its writes.
In two of the runs the old ones first confirmed writes, for up to 0.43 s. That is the rest that is described above. This reading was before the new start.

Another reader tried the new start on real processes. All 35 scripts with a restore, an override or a rejoined machine in their names passed, once each. After a restore, 34,001 tenants got as many ids, and a second restore's seqs and ids were higher.
Both restores' tenant ids jumped, to about 0.6 of their epochs, though no reflector had restarted. So the jump is no rare case, and the new start gives order to seqs and host ids alone.
The proof holds, but only against passing *every* unseen override. To pass two would take two epochs for each restore: that has been done since.

**A later reader found that the proofs cover only this design.** The first needs a client to read the seq of an unseen override. Reads could give the kept seqs, or 503, until a reflector has answered; that has not been tried.
The second shows only a trade between two risks: from a snapshot before the first override, Perch too begins the same epoch twice.
