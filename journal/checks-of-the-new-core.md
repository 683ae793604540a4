# The checks of the new core

The tombstones, the nine rules and the check for rollbacks changed much of the protocol at once, so everything was checked again.
None of the runs in the table lost a write or took a host back. But one test now and then reported a write on a history that was rolled back, and 2 of 30 new seeds of `random` missed deadlines.
Those are mended, and a million runs of the simulator and 30 more seeds then passed.

| Check | Code | Result |
|---|---|---|
| `perch check --scenario all` | `09a9cbe`, and the longer hold for the start-up check | 72 of 73. `host-crashes` missed `available` while the whole machine stalled, and the checker with it for 12 s |
| The same, earlier | `bf9a6b1` | 69 of 73. The last four missed `available` while a lab of 4,000 hosts was started beside them by mistake. `host-crashes` passed |
| `perch check --hosts 4000` | `222f0f4` | passed |
| `perch check --scenario random --seed S`, 52001 to 52030 | `09a9cbe` | **28 of 30** |
| The simulator, from seed 4,000,000, eight tests | `bf9a6b1` | 147,500 runs, none failed. A million would take about 15 core-hours |
| An outside recorder and judge: 48 hosts, 148 faults, 343 s of peak load | `09a9cbe` | no violation |
| The same: 4,000 hosts, 54 faults, 61 s of peak load | `222f0f4` | no violation |

That stall also failed one test of `internal/traffic` under the race detector, and is the likely cause of a hang in `internal/store`.

## A write on a history that was rolled back

`TestAServerThatNeverRestartedWaitsWhenBothOthersWentBack` failed in five of six copies that ran side by side under the race detector, three times each
(`go test -race ./internal/enrol -run BothOthersWentBack -count 3`). The server that never restarted confirmed a write before the hosts had been heard.

The test rolls back within a second of the cluster's first start, so we suspected the lenient check of a first start. That check no longer covers a restart of the
other servers, and a server now notes its start at once. After both changes one copy of six still failed.

That guess was wrong. In those runs nothing had been lost, and the test was at fault. The search for the cause also found three real faults: see [skipped-terms.md](skipped-terms.md).

## Seed 52014

Two control servers confirmed moves while no reflector ran. One was then killed and the other emptied, so no running node had the moves, and `converged` failed 209 times until the first returned.
[No design can deliver those](intact-server.md#what-no-design-can-give). But with no reflector, `available` owed none of these writes, so they could have been refused.
When writes resumed, 104 of the backlog got 429, against `available`. We did not find out which limit refused them.

Both were [mended later](commit-record.md), and the first paragraph proved wrong: all three servers were in touch, so the writes were owed.

## Seed 52021

Two control servers restarted while no reflector ran. One of them answered 503 for 0.6 s after writes were owed.
The start-up check counted its 2.5 s from the election, and not from the restart. That is [mended](skipped-terms.md#seed-52021).

## The same checks, after those fixes

| Check | Code | Result |
|---|---|---|
| The simulator, from seed 5,000,000, eight tests | `20c4f0c` | 1,000,000 runs, none failed. That code has no pings and no backup feed yet |
| `perch bench --hosts 4000 --aged --experiment heal` | `20c4f0c` | the first six runs had nothing wrong or late; current after 1.3 to 3.0 s, five of them on a machine that waited for its processors |
| `perch check --scenario random --seed S`, 70001 to 70030 | `f256dea` | 30 of 30 |
| An outside recorder and judge: 48 hosts, 734 s of peak load in four runs | `472eb53`, `86da172` | no violation |
| `perch check --scenario all` | `5097229` | 79 of 79 |
| The simulator, from seed 7,000,000 | `4e13f26` | 60,000 runs, none failed |
| The outside recorder: 4,000 hosts, 36 faults, 71 s | `4e13f26` | no violation |
| The same: 48 hosts, 83 faults and a rollback, 207 s | `4e13f26` | **failed** one check of its own, 11 times: while the whole fleet was cut from the reflectors, the API said "down" where it expects "headless" within 6 s. Every promise held |

Two runs on a machine with a load average of 300 and more missed `available`: `random` with seed 1 and 24 hosts, and five scenarios of `--scenario all --hosts 40`, most of them in the same few seconds.

## Wrong turns

Several of these checks ran side by side on one machine. That saved no time: the failures that it caused took longer to rule out than the runs would have taken in turn.
