# Raft's log on disk

**Problem.** A write waits for two appends in turn, the leader's and a follower's. Data directories also get copied while
a server runs, and disks fill up. The plan was raft-boltdb.

**Options.** Time of one durable append of 150-byte entries: p50 of three runs in turn, on ext4, with a load average of 114 on 32 cores.
The libraries by `go test -bench .` in `bench/logstores` at commit 4227c22; ours by `go test ./internal/disk -run xx -bench .`.

| | 1 entry, µs | 100 entries, µs |
|---|---|---|
| raft-boltdb v2.3.1 (two syncs) | 564, 473, 484 | 1217, 1221, 1243 |
| raft-wal v0.4.0 | 226, 158, 203 | 470, 500, 507 |
| `internal/disk` | 217, 152, 179 | 313, 180, 296 |

raft-wal would have been the choice. But v0.4.0, the only version that we could get, cannot read an *intact* log after a
restart once a suffix was truncated, as happens to deposed leaders: `TestWALAfterTruncation` in that commit fails with
"sealed segment has no index block". Bolt reuses pages in place and has no checksums on them, so a copy taken while it runs
need not be any state that it ever had (reasoned, not tried).

**Choice.** A small log of our own. Files are append-only, and each entry has a checksum and the term of the entry before.
Whatever is torn reads as a shorter log, which the guard already handles, and a test damages every byte to show it. All entries are
also in memory. Snapshots are due by bytes, not entries, because one command may be a batch of thousands.

**A failed write is a crash.** hashicorp/raft panics if it cannot save its term, and keeps a wrong idea of its last entry if an append
fails after a truncation. So the first error silences the node, and a new one starts from the disk a second later, survey and all. The
process stays up and forwards writes. That is one path for every kind of failure, and it is the path that restarts already test.
