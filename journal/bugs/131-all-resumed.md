# Bug 131: every server and reflector is resumed, and a host that holds a lost write cannot show it

State: partly fixed. Fixed for a host that was there and current at the snapshot. The rest needs storage without a bound, or more than was thought bearable

Found by a developer, by reading or reasoning.

## How it showed

By reasoning, as part of [P3](P3-nobody-knows.md), and then in a test of the state alone. It is no part of what cannot be fixed, for a node that knows is running.

## Cause

A checkpoint named a change by its number, its branch and its Raft term. Servers that are resumed with their memory begin no branch, and their leader may keep its term.
If they made as many changes as were lost before a host that had those dialled a reflector, its checkpoint looked like one of theirs. The host kept the lost routes, and missed their replacements.

## Fix

A checkpoint also has a running checksum of every command that made a change, and its MAC covers that. Servers and reflectors keep the sum of each of the last 131,072 changes (`route.Sums`).
A reflector gives no routes to a host whose sum differs, and passes the claim on. The log then halts, as for any lost change.
A host cannot make a sum up, and the sums of one history follow from its log alone. So neither a hostile host nor a healthy one halts the cluster.

A checkpoint that is older than the kept sums is judged by its branch and term. So a server whose clocks show that it has not run for over a minute now begins a branch before its next write (`internal/control/resumed.go`).
A resumed machine sees such a gap as soon as its date is set. Branches are kept for the whole epoch, so a host can then show the loss however late it returns.
As after a restart, the next tenant id jumps too. Before, the resumed servers gave the id of a lost tenant to another, and that could mix their packets until the halt.

If the snapshot is under a minute old, or the servers write again before their date is set, the lost changes are known only by the sums. Resumed reflectors have lost every session, so a host either dials within seconds, or the log finds it absent.
From level 12 the servers then **keep the sums around that step for as long as the host stays away** (`internal/control/intent/oldsums.go`): at least 16,384 before it and 32,768 after. A minute at the peak of 4,000 hosts has 18,000 changes.
Reflectors pass on every checkpoint that is older than their own sums. They cannot judge it, so such a host may get the older routes just before the halt.

Those sums did not reach a host that held over 32,768 lost changes. So from level 12 a checkpoint also has an **anchor**: the sum at the last multiple of 16,384 steps (`route.Anchor`). The servers keep all of those for the epoch.
A lost life that has passed such a step shows however late its host returns, and whenever that was absent. The anchor has a MAC of its own, so a node that leaves it out, as 87a1b11d does, still has a checkpoint with proof.

**What is left** takes a snapshot that the clocks hide or that is under a minute old, and a host that then stays away for 131,072 changes. From level 12 the host must also hold fewer than 16,384 lost changes, and one of these must be so:

- The servers do not know within 16,384 changes how far it had come. It was absent at the snapshot too, or lagged that far. The proof below covers that.
- Hosts that are still absent left at so many later times, 32 or more, that the 8 MB for these sums are used up. The second attempt below covers that.

### The attempt: keep the sums for absent hosts

The resumed servers last heard such a host at the snapshot, or before. It went on taking changes for as long as the lost history lasted, and its checkpoint can be any of those.
So they need every sum since it left, and one dead host that is still registered keeps them all. We built that case, by lifting the limit on the sums, and put 300 changes for each second through the real state and its encodings, in one run:

| One host away for | The lost change halts the state | Snapshot | To write it | First message to a reflector | Longest wait of a write so far |
|---|---|--:|--:|--:|--:|
| 1 hour | yes | 5 MB | 0.1 s | 5 MB | 0.02 s |
| 1 day | yes | 127 MB | 0.8 s | 127 MB | 0.4 s |
| 2 days | yes | 255 MB | 1.8 s | 255 MB | 1.1 s |
| 3 days | yes | 383 MB | 2.7 s | 383 MB | 1.1 s |

It finds the loss. But on the third day that message passes the 268 MB that a session takes, and no reflector could connect again. If only the servers kept the sums, their memory, disks and snapshots would still grow by over 100 MB a day, until they failed.
One dead host in 4,000 would then stop the control plane, which is worse than this bug. It was not kept.

### The second attempt: no limit on the number of absences

With `mostRanges` in `oldsums.go` lifted, hosts left the real state one by one, 65,536 changes apart, and stayed away. In one run the snapshot had 11 MB after 32 hosts, 33 MB after 100 and 130 MB after 400, when it took 1.0 s to write.
At that rate 4,000 such hosts take 1.3 GB of every server's memory and of each snapshot, with no fault but their absence. It was not kept. To remove dead hosts frees their sums.

### Why bounded storage cannot do

Let the servers make n changes while a host is away, each one of two possible writes. That gives 2^n histories. Take any of them, any change i in it, and two runs:

1. The host gets change i from a reflector, which dies before it tells anybody, and is cut off again. Nothing is lost.
2. Every server and reflector is snapshotted before change i. The servers make the other write, and the host alone gets that, in the same way. They are resumed, with clocks that show no gap, and make this history, in which that reflector dies too.

After change n, every node but the host is the same in both runs. When the host returns they must go on in the first (D11, D14), and halt in the second.
So what they store, together with the changes before i, says which write change i was. By induction it gives the whole history, and must differ for all 2^n. That takes n bits, for any n.
Whatever limit a design sets, a host that stays away longer is beyond it. Checksums, trees of them and signatures only move the limit.

Run 1 needs a reflector that feeds a returning host before the servers have recorded that. A design could forbid it, and was not built: no host that had been away could then get routes while the servers take no writes.
But a host that reaches a reflector and a majority of the servers must catch up in 3 s (B9, D11), and such a majority can record nothing while [most reflectors and a server are away](P1-one-reflector-is-enough.md).
To feed it and hold back the checkpoint would leave the host of run 2 with nothing to show.

Beyond it, the servers are as in [P3](P3-nobody-knows.md): they go on, and the host's table is replaced by theirs, as any that is too far behind or has another digest.

## Test

`TestAHostShowsALostChangeThoughTheSameLeaderHasPassedIt` and `TestAResumedReflectorGivesAHostOfTheLostLifeNothingAndTheClusterHalts`, which joins the state, a publisher and a reflector.
Without the comparison they printed `has not halted` and `the host got routes: true, halted: false`. `TestAHigherCheckpointHidesNoneOfALostLife` failed without either of its two rules.
`TestNoCheckpointOfTheOnlyLifeHaltsIt` holds the other side. No real machine was resumed.
`TestAHostShowsALostChangeForGoodIfTheResumedServerSeesTheGap` printed `a tenant has got the id of one that was lost` and `has not halted` without the new branch. `TestAFreezeThatLostNothingCostsOneBranch` holds its other side.
So does `checks/run long-freeze`, which freezes real servers for 63 s. Its first run failed by a mistake in it: it wrote on a connection from before the freeze ([bug 18](18-thawed-server.md)). It passed in its one run since.
`TestAHostThatIsAwayForLongStillShowsALostChange` printed `has not halted` before sums were kept for absent hosts. `TestTheSumsAroundAHostsAbsenceAreKeptUntilItReturns` tries every kept step both ways,
and `TestHostsThatNeverReturnKeepABoundedNumberOfSums` holds the bound.
`TestAHostShowsALongLostLifeHoweverLateItReturns` printed `has not halted` without the anchors. It also tries one that is made up, moved to another step, or left out.
`checks/run --long host-shows-a-long-lost-life` shows that case on real processes: before the anchors the cluster went on without a confirmed tenant, and now it halts. It goes on if the host holds no lost change. That was one run each.
It resumes only one server, and the other holders die or are emptied. That is enough, as after 16 more elections the terms no longer tell the histories apart. CRIU 3.17, which could resume them all, does not start on Linux 7.3.
`TestAHostShowsALostChangeHoweverFarTheSameLeaderHasPassedIt` is expected to fail.

## Cost

The intent's format is 8, and the protocols are `perch-host/8` and `perch-control/8`. A checkpoint is up to 6 bytes longer. Each command that makes a change is encoded once more.
The sums add up to 640 kB to a snapshot, and to the start of each session between a reflector and a control server.
A host that is absent for over 100,000 changes adds 256 kB to the servers' state. Hosts that left together share that, and all take 8 MB at most.
An anchor adds up to 16 bytes to a whole checkpoint, and one MAC to each that a server announces. The servers keep 16 bytes for every 16,384 changes: 9 MB a year at the peak of 4,000 hosts. A restarted agent recalls 59 branches, and not 60.
After a freeze of over a minute, or a step of the date by that much, a server's first write takes one more commit. The next tenant id then jumps, and the next host id skips 64.

## Second reading

Real processes were resumed with their memory (CRIU), all servers and reflectors together, while the only host with the lost changes was frozen. The servers then passed those changes, in the same term.
The cluster halted within 0.5 s of that host's return in 7 runs of 7: with one server and with three, with an equal number of changes, with only a revocation lost, and after a restart of the reflectors, of the servers or of the agent.
The programs of `013a742` did not halt, and nor did these when nothing was lost. Under load, 34 kills, cuts and emptied disks over 113,322 changes brought no false halt.
Nor did 54 over 166,206 changes, with a host that was frozen throughout.

Another reader tried the branch after a freeze on real processes. The leader under writes, all servers, and all servers and reflectors were each stopped for 63 s, twice.
Every server saved a write within 0.7 s of the thaw. No confirmed write was lost, no id was given twice, and nothing halted, also after a host, a reflector and then all members had restarted. No machine was resumed in these runs.

A third reader only read the attempt and the proof. The attempt's code is not in the repository, so its figures were not checked.

**The proof does not cover every case.** It needs clocks that show no gap at all. The minute, and the 131,072 sums, are choices.

**Nor does it cover every design.** Its counting is right, but it takes for granted that a reflector may give a change to a returning host without the servers' knowing, as Perch's do. It does not show that a promise demands that.
The servers could instead record how far each host may be fed, before it is. They would keep sums only up to that limit for each absent host, which is bounded, and halt on any checkpoint beyond it.
That puts a write to the servers' disks into every host's return, and changes three protocols. The proof has since gained the promise that rules it out.

A second design was to begin a branch whenever hosts are lost, and keep the sums before it. Its second half has been built since. The branch was left out, as every host is sent the whole list of branches, and each long absence would add one.

A fourth reader found the count of bits right, and that all of this spoke only of hosts: [bug 1843](1843-late-reflector-halts-nothing.md). The second attempt shows only that no limit at all is too dear. The 8 MB are a choice.
