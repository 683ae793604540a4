# Bug 125: a node that dies in the middle of a write takes its own disk for a copy

State: partly fixed. It is left only on a disk that has been full ever since this release first started

Found by a developer, in the work on another bug.

## How it showed

The fix of [bug 14](14-copy-of-changed-files.md) caused it. A process wrote a cell after a pause of 130 ms, and got SIGKILL within 150 µs of beginning.
In 152 of 960 runs the file then passed for a copy. A loss of power has the whole sync in which to do the same, and hits all servers in the same write.
Nothing is lost. But if most servers doubt their disks, or a single server does, and the reflectors have restarted too, writes wait for an override.

## Cause

A copy is known by bytes that are older than the file's time of change. That time changes with the write of the spare sector, before the bytes do,
and the file system may save it before it saves them.

## Fix

Before a write, and after its sync, the owner seals the file (`internal/disk/seal.go`). It sets the time of access to a value that names the present time and the present bytes.
That is saved together with the time of change. Old bytes are excused only if the seal names them, and was made within 100 ms of the last change.
Where that time is not kept, as with `strictatime`, the seal goes into the extended attribute `user.perch.seal`, with the file system's own time.

**One case no seal can fix.** The process may stand still for over 100 ms between the seal and the write, or the file system may keep neither kind of seal. A death then leaves the old bytes,
an old seal or none, and a new time of change. So does a run in which later writes were confirmed, and the old file was then put back with `cp -a`. The node must doubt that disk, so it doubts both.
The later trace files of [bug 14](14-copy-of-changed-files.md) do tell those two runs apart. But they are not synced, so they may only accuse a disk, and never excuse one.

**The twin** settles it (`internal/store/disk/twin.go`). `committed` and `witness` each have a second cell, which holds the time of their latest value and is durable before anybody is answered.
A cell that looks like a copy passes if its twin is not ahead of it, and is no copy itself. The twin is written only while the cell would pass without it, so one death cannot spoil both.
The two syncs run side by side, or one after the other if the seal has run out. To sync the traces was not built: that would be a second sync in a row, and a commit of the file system's journal, in every write.

## Test

`TestADeathInTheMiddleOfAWriteIsNoCopy` printed "its own disk is taken for a copy", for the kill and for the loss of power, which is emulated. `TestASealExcusesNoCopy` holds the other side.
Without the attribute, the first failed on a tmpfs with `strictatime`, and so did `TestSealsWorkWhereEveryReadReplacesTheTimeOfAccess` on ext4. With it both pass on both.
`TestADeathAfterStandingStillInAWriteIsNoCopy` printed the same before there was a twin. `TestATwinVouchesForNoCopy` and `TestAValueIsNotStoredUntilItsTwinIs` hold the other side.
That death is emulated: it was not shown on real processes. With the twin, `checks/run record-put-back-at-once copy-of-changed` passed, in one run.
With seals, the same 960 kills gave no false alarm. In a lab, all three servers and all reflectors were killed at once 49 times, under load and while starting:
no node spoke of a copy or of damage, none of 728 confirmed writes was lost, and writes resumed within 2.8 s.

## Cost

Eight more system calls for each write of `vote`, `committed` or `witness`, and no more syncs. Those files show a time of access five years ahead.
Where the attribute is needed there are some thirty more calls, and a sync may also wait for the file system's journal; that was not measured.
The twin adds one `fdatasync` to each write of `committed` or `witness`, beside the cell's own. A disk that is full at this release's first start does without a twin, and tries again every 10 s (`TestACellGetsItsTwinOnceThereIsRoom`); one with no inodes for the traces waits for its next start. Meanwhile `TestADeathInAWriteWithNoTwinIsNoCopy` is expected to fail: with no inode for a second file, the two runs above leave the same disk. If only the blocks are used up, the traces could be synced until there is a twin. That was not tried.

## Second reading

By reading and with unit tests, on ext4 with `relatime`. Two things broke.

- The owner sealed any bytes that it found, even a copy: [bug 150](150-a-copy-is-sealed.md), fixed.
- After a sync of over 100 ms, the second seal moved the time of change so far that only the seal excused the file, from then on and with no death at all.
  One read through a second mount with `strictatime` then made it a copy. That seal is now left out once the first has run out. `TestACellDoesNotChangeAfterASlowSync` printed
  "it changed 195.413243ms after its write" without that, and the read through such a mount no longer raises the alarm. It still can after a last sync of 100 to 110 ms, or a death in mid-write.

A seal outlasted `cat`, `cp -a`, `tar` and `tar --atime-preserve=system`. Plain `tar --atime-preserve` sets the times again, and so makes a copy of any data directory, with or without seals.
A server records its doubt, and a reflector renews its stamp, before either seals a copy that it has found at its start.

By reading only: `noatime` and `lazytime` do no harm. The time of access holds no seal where the file system's clock is over 100 ms from the node's, as it can be on NFS;
on ZFS with `atime=on` and no `relatime`; and from 2033 on a file system whose dates end in 2038. None of those can hide a copy. The attribute, which came after this reading, is meant for them, but was tried on none.

A later reader found that `TestASealExcusesNoCopy` put back no attribute with the old bytes, as `cp -a` does. So it passed even if the time in the attribute was ignored. Now it fails then ("the copy went unnoticed").

A later reader: on ext4 with `strictatime`, where the attribute was seen to be in use, servers and reflectors were killed under load in 22 rounds, three of them all at once. No node spoke of a copy.
