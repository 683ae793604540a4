# Losing the leader, and other traps in hashicorp/raft

**Problem.** Writes should resume within 500 ms of a leader's death, with timers that a busy machine does not trip.

A follower checks for silence on a random timer, so it notices after one to three timeouts. And it turns down every candidate until its
own timer has fired, so the gap is set by the *slower* follower. We let a follower vote once it has heard nothing for three quarters of a timeout.

| `go test ./internal/store -run xx -bench Failover -benchtime 60x`, 200 ms timers, load average 400 to 500 | p50 | worst |
|---|--:|--:|
| As shipped (`leaderIsSilent` always false) | 407 ms | 600 ms |
| Voting once the leader is silent | 270 ms | 489 ms |

An earlier run of the second, of 40, had a worst of 554 ms. So 500 ms is usual and not certain. Shorter timers were not tried: with 4,000 hosts and
a load average of 450 to 530, these already gave one needless election in a one-minute `perch bench`, and two in a two-minute `perch check`.

The gap has [since been shortened](early-election.md).

**Writes in flight.** The plan was to answer "unknown" once a new leader was known. But an entry can be made void outside the term
that it was meant for, and then a server's own log settles every case. `TestWritesRideOutTheLossOfTheLeader` allows no error at all.

**Found by reading the library**, and worked around in `send.go` and `receive.go`:

- Replication backs off for up to 10 s. The transport retries by itself, and shows Raft no failure within a term.
- Followers learn of a commit with the next entry or on a timer. The transport tells them at once, so the timer can be slow.
- The fast path for heartbeats changes the term beside the main goroutine. We queue them, and answer at once only if the term is unchanged.
- `VerifyLeader` counts answers to heartbeats that were sent before it was called. Reads commit an empty entry instead.
- A follower commits up to the end of its log, even past what the request has matched. We clamp the index.
- A follower refuses for ever a request that starts inside its snapshot, as a repeated one can. We trim it.
- Installing a snapshot wipes the log, entries acknowledged since included, and Raft goes on believing in them. We skip
  snapshots that add nothing, and start the node again if one replaced a longer log.
- A leader whose disk hangs keeps sending heartbeats. We stop them after 2 s.

**One cut pair.** A follower that is cut from the leader alone can neither get entries nor win an election. Forwarding its writes through a peer
would have left its reads, and its reflectors, stale. So the detour is a byte stream below all calls, and Raft never sees the cut.

**Throughput.** `go test ./internal/store -run xx -bench Flood -benchtime 400000x`: 50,593 single commands a second from 300 callers on three
servers, p99 14.7 ms, with TLS and fsync. Appends are not pipelined, since each answer must pass the guard; nothing has needed that yet.
