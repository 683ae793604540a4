# Going back in time: restores, overrides and damaged disks

**Problem.** Everything in Perch rests on seqs that only rise. A restore, and an override of the guard, give up confirmed writes.
The override used to issue their seqs again, so hosts that had seen the lost ones ignored the new. And a tenant id issued twice would
let a host that is cut off send one tenant's packets to another.

## How far to jump

The backup cannot say how far the lost history went, and the same backup may be restored twice. These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| The backup's seq plus a margin | The second restore of one backup jumps to the same place |
| Seqs from the clock | Works for seqs. Tenant ids have 24 bits, one for each 38 s of 20 years, and 300 are made in the first second |
| An epoch in every message, and hosts start afresh on a new one | A second rule beside "the higher seq wins", in every table. It does nothing for tenant ids, which travel in packets |
| **The epoch is the top six bits of both** | 63 epochs, and 262,143 tenants in each |

With that, reflectors and hosts have no code for epochs at all. A restored cluster is one that has moved a long way forward, further than the
history reaches, so each reflector gets an image and each host a snapshot. Running VMs and markers get new seqs, and so outrank whatever was lost.

The same trick serves the store: the epoch is the high half of Raft's term and of the roster's version. Witnesses need no reset, as their marks are simply lower.
And the state machine begins an epoch when it applies the first entry of such a term, so an override needs no command that could be lost.

**Who knows the last epoch?** The reflectors. `perch restore` asks each for its roster, and refuses if one is silent or an old control server answers. That second
check is for the drill on the wrong network, which would take a live fleet back to last night. An override puts its epoch in the roster too.

**Host ids cannot jump so far,** since every host indexes arrays by them. Each epoch skips 1,024. That is a margin and no proof, and [the guide](../docs/operations.md#restore) says so.

## Damage, or only an old disk?

The store used to treat any unreadable file as an old disk: drop it, and catch up. That is safe, but it hides a failing disk, and destroys what may
be the last copy. To refuse every flaw would be wrong too, for a loss of power tears the log's end, and a copy of a running server's directory has holes.

So the two are told apart by what is in the bad entry. Log files are filled with zeros ahead of use, so a write that did not finish leaves zeros or a short file.
Any other bytes were never written by us. `TestADamagedLogIsAShorterOne` flips a bit in every byte of a log, and cuts it at every length; `TestALossOfPowerIsNotDamage`
loses every subset of six sectors after each entry.

It errs towards "old", which the guard covers: a sector that was wiped to zeros, and damage in the very last entry, can pass for a torn write.

Zeros before the last batch were [told apart later](copied-disks.md#zeros-and-copies-that-race).

Three tests expected the old healing, and were changed to expect the error.

## What failed

**A wrong answer, found from outside.** Raft has a checksum for a snapshot's state, and none for the file that says where it ends. The independent check
flipped one bit there (index 225 became 227). The server started, skipped two entries for good, and answered a linearizable read with an old seq. We
had only checked that the file could be parsed. It now has a checksum beside it.

The label that says whose a data directory is went into a package that the host agent imports, with an error from the package that has Raft's log.
So `perch-host` linked Raft for seven minutes, until someone ran the test that forbids it.
