# Bug 55: deadlines are missed when thousands of hosts come back at once

State: partly fixed

Found by the reviewer of the known faults, at `8e48481`.

## How it showed

All of this took 4,000 hosts on one machine.

1. On 8 cores, a restart of all reflectors began a storm of sessions that never ended, and 2,265 live hosts were called down.
2. After the reflectors had frozen again and again, hosts delivered to old places for about 8 s.
3. When all hosts return from a cut, they send to one that died meanwhile for about 5 s. They are allowed 3.
4. Agents that had all restarted behind a cut needed 2.7 to 6.3 s after it healed. On 16 and 32 cores, `power-loss` misses `available`.
5. Found by the outside audit at `718900a`: a fleet that had to change reflectors again and again delivered to old places for up to 5.9 s. Meanwhile 1,007 writes got 409 for live hosts, and 53 got 429 at 300 a second.

## Cause

1. Handshakes that waited were thrown away and begun again ([session-storm.md](../session-storm.md)).
2. Not established. It was seen once, at `8e48481`, with the processors 73 to 94% busy.
3. A host goes only once pings of it have failed, or a headless one would go too. While pongs take over 400 ms, as among hosts that are all catching up, the pings must fail for 3 s and not for 1.
4. Thousands of handshakes, snapshots and starts share the machine's processors with the servers.
5. Not established. The processors were 93% busy, and other programs took up to 23% of them. With the same seed on a machine that did nothing else, that part was clean ([both runs](../outside-checks.md)).

## Fix

The first was mended: hosts wait in line for a handshake, and a reflector calls nobody down while that line is long. On 8 cores a third of the sessions are still missing after 37 s, which is [bug P8](P8-no-deadline-without-processors.md).
For the second, CI runs `reflectors-freeze-repeatedly` at 4,000 hosts. The run that showed it had other faults too, and was not repeated for this entry.

The causes of the third, and of a slow restart of all reflectors, are mended in [mass-recovery.md](../mass-recovery.md), which has the measurements.
The fourth is open: a cold start of 4,000 agents on one machine has little margin, and none if that machine loses processors. With their disks they now [fetch only the changes](../table-cache.md). The fifth has not been run again with real processes.
The API also called hosts headless that were only waiting for a restarted reflector. [That is mended](../mass-recovery.md#later-on-a-starved-machine), and `TestWhatNoLiveReportSaysIsUnknown` failed before.

## Test

Four cases in the simulator were expected to fail, and now pass with the same steps, costs and seed. Each has 400 hosts, whose handshakes cost as much as ten.

| Test | Case | What made it pass |
|---|---|---|
| `TestABusyFleetThatReturnsAtOnceWithdrawsADeadHostInTime` | The third, with 300 ms for a packet between hosts | The rule for late pongs |
| `TestAFleetThatRestartedBehindACutCatchesUpInTime` | The fourth, but not the loss of power | The simulator dials as a real host does |
| `TestABusyFleetThatKeepsChangingReflectorsConvergesInTime` | The fifth: a reflector restarts each second | The same |
| `TestABusyFleetThatKeepsChangingReflectorsIsRefusedNoVM` | The same, and its 409 | The same |

The simulator charges nothing for a table, so it does not show what is left. Its nearest case is that of [bug P8](P8-no-deadline-without-processors.md).

With real processes, `perch bench --hosts 4000 --aged --experiment cold-start` shows the fourth ([the runs](../past-results.md#while-things-fail)). The audit's workload for the fifth is `--full --seed 90310 reflectors`.

## Cost

A restarted reflector holds its feed while hosts wait in line, for 20 s at most.

## Second reading

Before the simulator dialled as a host does, the three tests of the fourth and fifth cases failed as expected in both of two runs, and took 1 to 4 s each. They have a fixed seed and a simulated clock.
The one for the 409 looks at `Down`, while since bug 434 a refusal needs `SurelyDown`. It failed in the same way with that.

A second reader compared the simulator's new dialling with the old. It is nearer to a real host's, but not as hard: pauses are shorter, standbys go last, and an abandoned handshake costs nothing.
So the three tests that pass by that alone are no evidence that Perch got better. Only the runs with real processes are.

## The simulator is as hard again

`TestAFleetThatDialsPlainlyKeepsItsDeadlines` plays those three cases with the old dialling: its pauses, one plain queue, and every handshake paid for. All pass at the measured cost of a handshake. At four times that they fail as they first did, and are expected to.

With Perch's own dialling, an abandoned handshake now costs a quarter of a whole one. The fourth case then fails again at four times the cost: `TestAFleetThatRestartedBehindACutIsNotMadeLateByItsOwnDials` is expected to fail.
A host that has waited in line for 1.25 s dials both other reflectors, and gives those dials up when its turn comes. Two cures were tried, and neither was kept:

| Cure | Result |
|---|---|
| A head start of 2.5 s | That case passes, and `TestOneSlowReflectorDoesNotMakeAReturningFleetLate` fails |
| The second reflector gets a head start too | Both pass. But by arithmetic the third may then be dialled only after the 2.5 s in which a host must show its checkpoint, so a rollback could go unseen |

Tables still cost nothing in the simulator.

## Later runs

`perch bench --hosts 4000 --thin 3900 --aged --duration 14s` ran once, on a crowded machine, with no wrong answer. Every host was current after 1.2 s in `reflectors-down`, and after **4.2 s** in `reflectors-return`, where 211 changes were late by up to 0.6 s. No profile was taken.
