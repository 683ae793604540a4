# Whole runs of CI

Each is all of `.ci/run` in a fresh clone, on 32 cores with Linux 7.3. A commit cannot hold the result of its own run, so the newest is missing here.

| Commit | Result | Cause |
|---|---|---|
| The work that became `08ac22b`, twice | Failed in `make race` | The second time it was [bug 90](bugs/90-write-waits-for-a-removed-server.md). For the first, see bugs [48](bugs/48-slow-disks-elect-nobody.md) and [71](bugs/71-tests-that-depend-on-speed.md); that is not proved |
| `b41224f` | Failed after 1,475 s, in 1 scenario of 79 | `two-restart-with-no-reflector` had to see writes taken with no reflector, which [are now refused](bugs/P1-one-reflector-is-enough.md). The two checks at 4,000 hosts were then run by hand, and passed |
| `013a742`, twice | Passed, in 1,663 s and 1,673 s | |
| `5f3d3b1` | Passed, in 1,761 s, on Linux 7.3 | |
| `718900a` | Passed, in 1,744 s | |
| `718900a`, on the build machine | Failed in 2 scenarios of 80, so the two checks at 4,000 hosts did not run | The machine was stopped and resumed, and the check held the lost time against Perch: [bug 310](bugs/310-the-machine-stood-still.md) |
| `aae1000` | Failed after 243 s, in `make test` | `TestAHostCannotSpeakAsAnotherRole` still dialled `perch-store/4`, and was refused for that, not for its role. It now takes the name from the store |
| `0d0cbd9` | Passed, in 1,820 s | |
| `0335f00` | Passed, in 1,818 s, and on the build machine in 1,836 s | |
| `69b47e2` | Passed, in 1,933 s | |
| `9c4be32` | Passed, in 1,987 s, and on the build machine in 1,919 s | |
| `6439a58` | Failed after 295 s, in `make test` | `TestPrometheusWatchesALab` saw `PerchCommitsSlow` after a majority returned. The timer counted the server's own commands, which now include decisions about absent hosts, and those wait out an outage. It now counts only clients' writes |
| `d81dad7` | Passed, in 1,932 s, with other work on 8 of the cores | |

`ba5dbd2`, the first commit with edges and prefixes to be run whole, passed in 2,364 s, with other work on eight of the cores. The race detector's part took 590 s of that, so five slow packages now run beside the others.
`bc81fec` **failed** after 810 s, by [bug 740](bugs/740-refusal-loses-its-reason.md). Its race detector's part took 378 s.

`ea0cc2e7` **failed**, with other labs beside it, at load averages of 60 to 200, and with a fifth to a third of the processors' time stolen. It was ended before the scenarios with pods:

- `TestARestoreKeepsTheTokensThatWereNotRevokedSince` found a fault in the first fix of bug 350, and `TestAPortThatCannotBeWiredHoldsUpOnlyItsOwnVM` found bug 1110.
- `TestAFullBatchHasRoomForGroupsWithRules` ran out of time with the race detector. The search for repeated fields had made it a third slower, and was rewritten.
- Two tests of real packets had a wait run out, one of them for a port that the lab had not made. Four scripts and fourteen tests of `enrol` lost their leaders or timed out with the race detector, most within one minute. The scenario `seed-383` broke `available`. None of these was traced.

Before it, the three scenarios of upgrades had broken `available` at a load of 240, with servers that took seconds to answer a handshake. In this run they passed.

`737b7f32` **failed** on a quiet machine, as a planted bug named a line that had moved. The machine was shut down during the scenarios. The part `large` then passed on `f3440660`, which mends that.

`6c5a81fc`, which has nearly the code of `fb166419`, **failed** after 2,731 s, beside `checks/run` and other labs, at load averages of 60 to 210. Every scenario passed, and so did both checks at 4,000 hosts.

- The simulator, the search and the RIB's model each refused the first fix of bug 1460.
- The model of groups under traffic saw one forbidden datagram arrive, which `80723e94` mends.
- Two tests with a real libvirt, which begin an epoch in the roster alone, failed by the fix of bug 1505.
- `TestWhatAReleaseStoredOpensWhole` took the seqs of the raise to level 12 for a repeat's. `TestAServerThatNeverRestartedWaitsWhenBothOthersWentBack` failed once, and `2dc0111f` changed its set-up. The index of bugs was out of order.
- With the race detector, a test of the edge failed by [bug 1509](bugs/1509-edges-tests-meet-its-own-keepalive.md). The script `demo` got no answer from any server for 15.9 s, which was not traced.

`0fb26777` passed in 2,552 s, on a quiet machine.

`ebccc5c4` **failed** after 2,948 s, in 7 scenarios of 91, while all the scripts of `checks/` ran beside it at load averages of 140 to 270. All seven broke `available`, and `last-edge` also `converged` and `steady`.
In `old-disk` a restarted server took 3.9 s to start. The seven then passed in one run on b99f1cef. Every other step had passed.

`60407a89` **failed** in `make race`, with a few small labs beside it: the script `demo` got 504 for 8.1 s. With the race detector on 4 shared cores that script failed 1 run of 3, and 1 of 2 at 54f1d9a9; on fewer it failed both runs.
So `make race` now runs the scripts by themselves. Servers that lack processors still answer so, which is bug 54.

`fed3fe0a` **failed** in CI after 2,759 s, in one test of `make race`, by [bug 1900](bugs/1900-advertisement-changes-a-tests-mtu.md).

`43d5f528` **failed** after 44 minutes, in one test, by the first fix of [bug 1904](bugs/1904-move-to-the-senders-host-loses-packets.md). Every scenario passed.

`6167ccd7` passed in 2,615 s, with a few small labs beside it.

## The pieces of CI on 8 crowded cores

The code was that of `6b15de6` with the fixes of bugs 200 and 201, and for the later runs that of `602d786`. Tests and two labs ran at once, on cores that CI would give to one lab. The two checks at 4,000 hosts were not run.

- `make lint`, every step of `make test`, and `make demo` passed.
- The tests of `make race` failed in three places. `TestAStreamEndsAndSaysWhy` is [bug 202](bugs/202-three-tests-fail-now-and-then.md). The script `calm` found the leader lost, and the script `demo` got 504 for 14.7 s.
  In a second crowded run of the scripts only `calm` failed. With the cores nearly free both passed, and `trace` failed, which is bug 202 too.
- Of 80 scenarios, 71 passed. Nine broke `available` and nothing else, with the checker itself stalled for 0.2 to 1.5 s: `seed-383`, `two-of-five`, `majority-lost`, `old-disk`, `empty-disk`, `one-back-of-two`, `restart-in-maintenance`, `power-loss` and `tour`.
  With less beside them, eight passed. `seed-383` failed again (stall 0.9 s), and passed with the 8 cores to itself (stall 0.09 s). We take these for [bug 54](bugs/54-floods.md), and nothing was changed for them.
- The tests that were added or changed between `013a742` and `6b15de6`, but for the simulator's, ran 20 times with the race detector. So did `TestChangesThatWouldDoHarmAreRefused` and `TestAgentsThatRestartStillShowARollback`.
  One run of one test failed, which is the rest of bug 202. A first try of those of `relay` and the judge, on one core, was cut off after 100 s. Those of the judge did not finish 20 runs in the time that there was.

Later, beside the work on bugs 400 to 463 and with a load of about 200, the script `demo` failed once on 6 shared cores: a read got 503 for 8.1 s. Its cause was not looked for, and we take it for bug 54 too.
`make test` passed a few minutes later, with the machine nearly free. For a while the script `vm` failed 15 runs of 16, as it wanted a MAC that bug 423's fix no longer gives.

## What could still fail a run

- A stop of the machine during the Go tests or `make demo`, and in some cases during a scenario: see [bug 310](bugs/310-the-machine-stood-still.md#what-is-still-exposed).
- A control server that is not run for 200 ms loses its lead. On cores that are crowded several times over, tests of the store and scenarios then miss `available`.
  `TestChangesThatWouldDoHarmAreRefused` failed 6 runs of 20 that way, with 24 tests at once on 4 cores, and none of 216 later runs. See [bug 54](bugs/54-floods.md).
- One run of `two-of-five` on such cores had 504s from one server, and its cause was not found.
