# The intent: a state machine that never makes a write wait

**Problem.** The state holds 120,000 VMs, 131,072 changes of history and a million idempotency keys. Raft snapshots
it, and every new reflector needs an image of it, while writes go on.

**Choices.** The alternatives were reasoned about, not built.

- VMs and markers are in copy-on-write B-trees (google/btree), which also give lists in order. Maps would have to be
  copied under the lock for each snapshot. History and keys are queues of chunks that never change once written.
- A key is remembered as two 64-bit digests and the few numbers of its answer, with no pointers. The first answer and
  every repeat are made from that record by one function. A collision refuses a write; it does not hand out another's answer.
- Free addresses are found in a sparse bitmap with a level for full words. A plain bitmap is 2 MiB for each /8, and
  a scan of a set slows as the CIDR fills.
- Every refusal that depends on the state goes through the log. A follower's copy may be behind, and its 404 or 409
  would not be linearizable. "The host is down" is not in the state, so it travels in the command and is weighed after
  the key: a repeat of a saved start gets its answer although the host has died since.
- Seqs are the machine's own counter, not Raft's index, so a reflector can see a gap and a batch has a seq for each op.

**Figures.** `go test ./internal/intent -run '^$' -bench FullState`, one run on a busy machine:

| | |
|---|--:|
| A move, a stop and a start, with keys | 18.6 µs |
| Taking a snapshot, which is all that writes wait for | 72 µs |
| Making a reflector's image of it | 25 ms |
| Writing it (40.8 MiB) | 207 ms |
| Restoring it | 580 ms |
| Heap, with the benchmark's own list of VMs | 138 MiB |

In a profile of the leader under `perch bench` at 300 changes a second, the API's handlers were 9% of its CPU and the
state machine 2%. Most of the rest was system calls and waking threads. So huma's validation stays, although it parses
each body twice: `go test ./internal/control -run '^$' -bench Batch` took 11 ms for 1,000 ops, client included.

**Known limit.** Time comes from the clock of whichever server proposes, and never goes back. A server whose clock is
minutes ahead makes keys expire, and if it leads makes markers go, that much early. Keys have 30 s of slack, and markers 10 s.
