# Bug P3: a write is lost without notice if every node that knew of it has gone back or is silent

State: partly fixed. Fixed for hosts that have only booted, once they have saved the checkpoint. It cannot be for nodes that went back or are silent

Found by a developer, by reading or reasoning.

## How it showed

By reasoning, and then in a lab: every server goes back to a snapshot while every host boots. The cluster goes on, and a confirmed tenant is gone.

## Cause

Take snapshots of all disks at time T, and compare two runs.

1. A write is confirmed after T. Every node that heard of it then goes back to its snapshot, loses power before it has put that on its disk, or stays out of reach.
2. The same nodes lose power at T, or go out of reach at T, and no write is made.

The nodes that are left have the same disks and get the same packets in both runs, so they act alike. In the second run they must go on, or no cluster would survive a loss of power
or a dead host. So they go on in the first. More notes, more syncs and longer waits only add nodes that knew, and the runs take those back too. Only a counter
that cannot go back, outside the machines that are snapshotted, could tell the runs apart. That would be one more node that knows.

The same holds for a moment if every control server and reflector is resumed *with its memory*. They are then as they were at T, when they confirmed writes without asking any host. So they do again, until a host has dialled them.
Its checkpoint then halts them, unless the new history has passed it by 131,072 changes. That last part is [bug 131](131-all-resumed.md).

## Fix

The proof once covered hosts that boot, but their disks do not go back. So a host now keeps its furthest checkpoint in `edits.json`, and shows it to the reflectors after a boot (`Speaker.RecallSaved`).
The record has a checksum over the checkpoint, the cluster and the host, as no reflector would feed a host that showed a damaged or foreign one. Nothing new is sent.

The time for which a host's disk lags is a choice: up to 8.5 s, and the kernel's write-back. A sync at every change would shorten it, and was not tried. A host that cannot write its node directory saves nothing.

For the rest none is possible. Perch makes the set of nodes that know as large as it can: one control server, one reflector, or one host that [has not booted](135-restarted-agent-hides-a-rollback.md) or has saved such a checkpoint, is enough to halt the cluster
([bug 5](05-survivor-joins-older-history.md), [bug 6](06-only-hosts-know.md)). If such a node is only silent, the cluster halts when it returns. The exceptions are bug 131, and a reflector that died before it had saved its checkpoint ([bug 130](130-witness-is-outvoted.md)).

**A host that is late is silent too** (the lead U51). Until its Open arrives, servers and reflectors get the same packets whether it holds a lost change or not. If it holds none, and every reflector is in touch, they owe writes after 3 s (D3).
So they take them in both runs, and halt when it gets through. `checks/run late-host-shows-a-rollback` shows that with a host that is cut off for 3.5 s.
This does not cover a host that is late because reflectors are frozen, for no writes are owed then: that was [bug 1640](1640-frozen-reflectors-use-up-the-hearing.md).

## Test

`TestHostsThatHaveBootedStillShowARollback` has real processes. Without the fix it printed `control-1 answered a write from the older history`.
`TestOnlyAnIntactCheckpointOfThisHostIsShownAfterABoot` holds the other side.
`TestAWriteSurvivesTheRollbackOfEveryNode` is expected to fail with "the confirmed tenant is gone". Its hosts are now down while the write is made.

## Cost

While the intent changes, a host writes 256 bytes without a sync: twice a second in a fleet of up to 250, and every 8 s in one of 4,000. It also writes as it ends, and waits up to 0.1 s for that.
To boot the hosts no longer makes a rolled-back cluster go on: that takes an override.

## Second reading

The proof holds. But two cases had been put under it, or missed, in which a node that knows is running: [bug 130](130-witness-is-outvoted.md) and [bug 131](131-all-resumed.md).

A later reader checked the proof as it now stands. It holds for the nodes. A client that was given the write also knows of it, and is not asked, except by a [lone founder](09-founder-goes-back.md): its word has no proof, so it could halt nothing.
A host that heard of the write and lost power before it saved it is covered only because no write waits for a host (D3). A reflector that has restarted is no longer an exception, once it has saved its checkpoint.

Another reader found that a sync in the background would cut most of the lag of a host's disk. That would narrow this bug, and has not been tried.
