# Judging a rollback

No check put the disks of all servers back to a snapshot, and the judge had no way to tell two histories apart.
The scenarios now move each directory aside and later back, and the judge splits the record at that restart.
On the daemons of `8e48481` all three scenarios fail, the last with 51,829 violations of `no-fork` and 4,008 packets delivered to another tenant.

`perch check --hosts 40 --scenario rollback,rollback-single,rollback-unseen`, one run:

| | `no-fork` | Others |
|---|--:|---|
| `rollback` | 5,998 | `steady` 2,893 |
| `rollback-single` | 5,017 | `steady` 939 |
| `rollback-unseen` | 51,829 | `isolated` 4,008, `no-revert` 528 |

`rollback` first ended 7 s after the restart, and the mended servers passed it. In one slow run it went on for longer: 13.5 s after the restart, with the cluster halted as it should be,
the hosts dropped each other (`steady` 4,379). It now waits 16 s, and failed both of the next two runs in that way. The table above is from before that change.

## The fault

A control server [notices a copy](copied-disks.md) by its files' times of change, and no program can set those. Only the last option was built.

| Option | Against |
|---|---|
| Write the old bytes back into the files | It must know which file the server looks at, and leave that alone |
| An overlay file system, whose upper layer is thrown away | All disks would be of one instant. But it needs a mount, which `--lab` and some containers do not allow |
| **Rename the directory, go on with a copy, and rename it back** | Each server restarts once, so the snapshots are 0.5 s apart |

The reflectors go first. Otherwise they would have notes of writes that the servers' snapshots lack, and the servers would notice by an older rule.

## The judge

Which hosts hold more than the servers follows from the faults and the API's answers: those that `converged` had required to know a move that was sent after the last snapshot.
A start or a stop counts only for the VM's own host, since it need not change another's table. Nothing is asked of the system.

Seqs and tenant ids can repeat after a rollback, so a report is matched by address, seq and host together. A process that shows a change which only the first history has, and one which only the second has,
has mixed them. A report that fits both says nothing.

**What it does not judge.** The second history is not held to `saved`, since the judge does not know the state that it began from. A block has no seq, so a host that takes only a block from the
other history is found only if that breaks `no-revert`, `steady` or `isolated`. The judge knows of no restore or override, and owes nothing after a rollback, even one that lost nothing.
