# One history for reflectors, people and streams

`perch history` and `perch watch` need names, authors and times. The 131,072 changes that are kept for reflectors had only ids.

An index by address, or a queue for each stream, would each be a second structure to bound, to snapshot and to keep the same on
every server. Instead each entry of the one history gained a time, and shared pointers to its author's name, its VM's name and its tenant. They outlive
the VM and the tenant. Reflectors get the bare change, as before.

- A stream is a cursor. Seqs are the same everywhere, so it resumes on any server; a barrier first makes sure that the server has that seq.
  A slow reader holds 256 records at most, and is told when it falls off the end.
- An address's history is a scan, of a view that is taken under the lock and read outside it. A tenant that asks in a loop holds up no write.
- A stream says where it is every second, even if it has nothing to show. Without that, a quiet tenant's place would fall off the history although
  it had missed nothing. The price is that a tenant sees the cluster's seq move.
- An idle stream passes a barrier every second. A server that is cut off would otherwise look like a quiet cluster for ever.

`go test ./internal/intent -bench FullState -cpu 4`, with 120,000 VMs, a million keys and a full history. One run each:

| | Heap | Snapshot |
|---|---|---|
| Before (dd6d344) | 138.5 MiB | 40.8 MiB |
| After (8f31250) | 146.1 MiB | 43.0 MiB |

That benchmark's changes have no author, whose name adds its length to each entry of a snapshot.

The limit is that "recent" is counted in changes: at 300 a second it is seven minutes, and a busy tenant pushes out a quiet one's. Every answer says how far back it
is whole. For an audit trail, save the output of `perch watch --json`.
