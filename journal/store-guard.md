# The guard: surviving an old or empty disk

**Problem.** Raft loses confirmed writes when a server that stored them returns without them and meets a lagging one.
With the survey switched off (the floor being the server's own mark),
`TestABadDiskAndALaggingServerWaitForTheThird` gets a leader, and answers, from two servers that both lack a confirmed write.

**Options.** The first three were reasoned about and not built.

- *A majority of witnesses for every write.* Simple, but two dead reflectors would stop all writes.
- *Check the witness after Apply.* Then the machine holds state that may yet be overwritten, and reads, repeats and the
  stream to the reflectors each need a rule. Holding back acknowledgements in the transport gives all of them one.
- *Witnesses that vouch by a durable promise, which fences older terms.* It stops a leader from counting a promise that has since
  been forgotten. But each restart would depose the leader, and a reflector with an empty disk, which must be enough to
  commit with, has forgotten the fence.
- *A roll call* (chosen). After the witness's note, the leader asks the majority whether they have restarted. If not, there was an
  instant when all knew, and every later survey finds it. A witness is then just a highest mark, a survey changes nothing, and
  votes and entries follow one rule. It costs a round trip with no fsync, and only while a server is missing:

| `go test ./internal/store -run xx -bench Write -benchtime 1500x` (load average 36 on 32 cores) | p50 | p99 |
|---|--:|--:|
| 3 servers | 1.03 ms | 2.50 ms |
| 3 servers, one dead: note and roll call | 1.33 ms | 2.94 ms |
| 5 servers | 1.20 ms | 2.21 ms |

A restarted server surveys *before* Raft starts, and writes the term that it hears into Raft's own record of its vote. That left
one check for the transport, in place of a second state machine beside Raft's.

**A bug that the model found.** The first version took an election as won once every server had voted, with no note and no roll call,
as it does for entries. All tests with real servers passed. The model found two leaders in one term, in 18 steps: a voter loses its disk
and catches up with the *old* leader, so that it no longer counts as bad; then the old leader votes, and loses its disk too. Now
a unanimous vote needs a roll call of everyone. The story is kept as the flaw "win by every vote without a roll call".

**The model** (`internal/guard/*_test.go`) drives the real rules under a bare Raft. Each of 14 rules, left out, gives a wrong state.
With all in place none was found, by `go test ./internal/guard -run NoState -deep -v`:

| Servers | Witnesses | Terms | Entries | Servers' disks lost | Witnesses' | States |
|--:|--:|--:|--:|--:|--:|--:|
| 3 | 2 | 2 | 2 | 1 | 1 | 7,812,258 |
| 3 | 1 | 3 | 2 | 1 | 1 | 3,742,240 |
| 3 | 1 | 2 | 2 | 2, in turn | 1 | 9,610,553 |
| 3 | 1 | 3 | 1 | 2, in turn | 0 | 1,448,359 |
| 3 | 1 | 2 | 1 | 3, in turn | 0 | 1,254,373 |
| 5 | 1 | 2 | 1 | 1 | 0 | 696,802 |
| 5 | 1 | 1 | 1 | 2, at once | 0 | 331,226 |

It does not cover snapshots, a single server, the override, or a reflector with an old disk (a stated limit). It takes a bad disk to be a
prefix of the current log, ends a survey as soon as it is sure, and tells states apart by a 64-bit hash.

**What failed.**

- The first model did not finish three servers and two witnesses in 100 s. Sorting servers by likeness, and dropping steps that only make things safer, brought it down.
- Five servers with two lost disks *and* an election had not finished at 17 GB, and was stopped. Random walks were tried in its place, and dropped:
  500,000 of them missed a planted flaw. Asking in every state "would a majority elect a log that lacks a committed entry?" needs no
  election, and finds that flaw in 127,454 states. Elections among five are explored with one lost disk only, and three
  losses among five were stopped unfinished at 7 GB.
- The random fault test with real servers at first passed with the guard switched off: chance rarely lines up a laggard, a bad disk
  and a dead leader. It now arranges that on purpose, half of the time.
