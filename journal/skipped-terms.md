# When the start-up check begins again

A control server could pass its check for a rollback on the strength of time that it had waited *before* the rollback, and in other cases it waited longer than writes allow.
Now every skip of Raft terms begins the check again, and its 2.5 s count from the latest start of a control server.
In a test with a simulated clock, the old check let requests through 26 ms after a rollback, and the new one after 2.5 s.

[docs/rollback.md](../docs/rollback.md#how-it-is-noticed) has the check. A server that starts and cannot rule out a rollback skips at least 1,024 terms, so that the others notice.

## The test that failed had lost nothing

`TestAServerThatNeverRestartedWaitsWhenBothOthersWentBack` cuts control-3 off, saves a write, takes the other servers back to snapshots, and heals the cut.
It failed 12 times in one batch of at most 48 runs (`go test -race -c ./internal/enrol`, then six copies with `-test.run BothOthersWentBack -test.count 8`).

We had suspected the lenient check of a first start. Temporary log lines showed something else:

1. The restarted servers had waited their 2.5 s, and every host had shown its checkpoint, seq 7. The reflectors had seq 7 too, although their snapshots ended at 6.
2. Control-3 stored one more entry of the old term after the cut had healed.
3. After the kill, `ss -tn state fin-wait-1` showed some 350 bytes in the dead leader's socket to control-3. The kernel goes on sending for a process that has been killed.
4. In all six failures that we then examined, control-3 could read the "lost" VM.

So control-3 got the write, won the election, and was right to go on. The test now saves two writes. A leader has one call with entries open to each follower,
so the second cannot be in that socket. Its timing and its demand are unchanged.

In 210 runs, six at a time under the race detector, no write was confirmed, and 209 passed. In the other, no leader was elected for 30 s, at a load average of 300 on 32 cores.
Six copies confined to two busy cores also elect none, because the links between the servers time out. We guessed that the handshakes of the check's own poll were to blame,
but to pause that poll during elections did not help, so it was left as it is.

## Three real faults

Reading the check with that question in mind found these. Each has a test that failed before (`go test ./internal/control -run 'Rollback|Check'`, `go test ./internal/store -run MissedTheSurvey`).

| Case | Before | Now |
|---|---|---|
| A server has waited long for a majority. Another then returns from a snapshot | It passed after 26 ms, or 1 ms if the reflectors had once been current | 2.5 s |
| A second rollback comes 2 s into the check | It passed after 0.5 s | 2.5 s |
| The snapshots are older than an earlier skip, and the server that kept running misses the survey | Its term was above the new skip, so it saw none, and saved a write | The restarted server skips again, past that term |

The first two had one cause: a run of the check noted the number of skips when it *ended*. It now notes it when it begins, and a skip replaces the run.
That also replaces the special rule for a first start. The first case is not rare: a run of seed 52021 with 50 hosts logged a pass 0.6 s after another server's start.

## Seed 52021

We had written that one server's check ran 1.8 s late, and suspected a blocked commit. The logs of the failed run fit a simpler cause. Times are in seconds of the run.

| Time | |
|--:|---|
| 22.6 | Control-2 starts, so writes are owed from about 25.6. No reflector runs |
| 23.6 | A reflector starts. It will have listened at 26.1 |
| 23.8 | The election, in which control-1 sees the skip. It had kept running, so the others rely on it, and it began its 2.5 s only now |
| 25.6 to 26.2 | No server has passed. Control-3 answers 503, because its time for holding requests counted from its own start, at 16.5. The other two hold theirs, and so seemed to be on time |

| The 2.5 s count from | Outcome |
|---|---|
| The skip alone | Safe and simplest, but late by the survey and the election: 1.2 s here. It remains the rule when no majority reports its uptime |
| The time by which a majority had started | Not built. The two older servers would pass at once, although the newest may have come back together with the reflectors |
| **The latest start that any server reports, if a majority with the same leader reports** | Chosen. It gives 25.1 here. A disk goes back only with a restart, and every majority includes a server that had the lost write |

The seed has passed since, with 200 hosts (`perch check --scenario random --seed 52021`). So did `rollback`, `rollback-single`, `rollback-unseen`, `two-restart-with-no-reflector`, `power-loss` and `one-back-of-two`, with 12 hosts.
In that run, at a load average of 300, `majority-lost` and `no-server-left` missed `available`: both lost their leader again and again in the same seconds.
We then ran those two with the old and the new code side by side, at a load average of 270. The new code passed both, and the old missed `available` in `majority-lost`. They have not been run on a quiet machine.

## Why a cold start still takes 2.5 s

Suppose that a host joins after the snapshot, and only it hears of the lost writes. The restarted servers have no record of it, so no set of answers tells them that all have been heard.
They can only wait for as long as a host may take to dial and shake hands: up to 0.7 s, 0.75 s and 1 s in a fleet of 4,000. A shorter wait would take slack from `no-fork`, and give it to `available`.
That needs it less, because a request is held for up to 2 s while the check ends. A check that is late delays writes, and refuses none until about 5 s.

## All servers restart, and reach no reflector

`available` says that writes are owed once every control server has been in touch for 3 s. No design can keep that here, and `no-fork` too. Take two runs:

1. All control servers and reflectors lose power at time T. They restart, and the reflectors are cut from the control servers, but not from the hosts.
2. A snapshot of every server's disk is taken at T. More writes reach the hosts. All servers are killed, go back to the snapshot, and restart with the same cut.

The control servers have the same disks and get the same packets in both runs. After 3 s the first run owes a write. In the second, the hosts have been in touch with a reflector
since it started, so `no-fork` forbids that write. Perch refuses it in both, since a fault may cost time but never a right answer.

A reflector that is dead and refuses connections can be told from one that is cut off, and `no-fork` would then allow the write. We did not build that exception.
The write could reach no host until a reflector returned. And if there had been a rollback, or a restore onto other machines, two histories would then have confirmed writes, and one of them would have to be given up.

The wording that Perch keeps is: *writes are owed once every control server has been in touch for 3 s, and with one reflector too if all of them have just restarted.*

## A second reader

A second reader checked the replaced test. The old one failed 2 runs of 25, and both times control-3 could read the "lost" VM, so the test was wrong.
The new one passed 10 runs of 10. It failed 5 of 5 with `MayMissRollback` taken out of the survey, and 5 of 5 with a check that never begins again once passed.

The reader also checked the two runs above. They hold for any design if the hosts are cut from the control servers too, and no promise about saved writes or deadlines gives way. But two things were missing:

- **The judge did not forbid the write in the second run.** It counted only reflectors that reach a control majority, so it excused both runs. It now demands a refusal for as long as no reflector has reached any control server.
- **One reflector does not settle it either.** Let the hosts that hold the lost writes reach only reflector-1, and cut that from all servers. Reflector-2 reaches the servers, and has nothing to show. Writes are then owed, and `no-fork` as worded forbids them.
  To wait for every reflector would stop writes after a loss of power whenever one stays down. So `no-fork` is kept in this form: *the host's reflector reaches a control majority, or no reflector has reached a control server.*

The judge also owes less than the wording to a cluster of one server: that needs one reflector if it has kept running, and all of them if it has restarted.

Reading the code, the reader found two more faults, and each has a test that failed before:

| Case | Before | Now |
|---|---|---|
| As in the third row above, but the two servers that went back elect a leader, which takes over the third's higher term (`TestAServerPassesNoWriteToALeaderWhoseLogItRefuses`) | The third saw no skip, and saved a write through that leader in 5 runs of 5, although it refused the leader's log | A follower passes a write on only once it has stored an entry of the leader's term |
| A server has skipped terms, and polls the others before the election (`TestChecksPassedBeforeTheElectionDoNotVouchForASkip`) | Their earlier checks ended its own | After a skip, their answers count only once there is a leader |

Two more cases were found by reasoning, and have since been [reproduced and closed](whose-check.md). In both, a server that kept running sees no skip, so it could pass a write to a leader that has gone back:

- Its disk has failed. It then takes no part in Raft, but still forwards writes.
- It has the term of an earlier skip but no entry of that term, and the new skip ends below that term or less than 1,024 above it.
