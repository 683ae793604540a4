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

1. Handshakes that waited were thrown away and begun again ([session-storm.md](session-storm.md)).
2. Not established. It was seen once, at `8e48481`, with the processors 73 to 94% busy.
3. A host goes only once pings of it have failed, or a headless one would go too. While pongs take over 400 ms, as among hosts that are all catching up, the pings must fail for 3 s and not for 1.
4. Thousands of handshakes, snapshots and starts share the machine's processors with the servers.
5. Not established. The processors were 93% busy, and other programs took up to 23% of them. With the same seed on a machine that did nothing else, that part was clean ([both runs](outside-checks.md)).

## Fix

The first was mended: hosts wait in line for a handshake, and a reflector calls nobody down while that line is long. On 8 cores a third of the sessions are still missing after 37 s, which is [bug P8](bug-P8-no-deadline-without-processors.md).
For the second, CI runs `reflectors-freeze-repeatedly` at 4,000 hosts. The run that showed it had other faults too, and was not repeated for this entry.

The third, the fourth and the fifth are open. Pinging all 4,000 at once was tried, and was worse. Sharing the suspects out among the reflectors has not been tried.

## Test

`TestABusyFleetThatReturnsAtOnceWithdrawsADeadHostInTime` is expected to fail, and shows the third. It plays `fleet-returns` in the simulator, with 400 hosts whose handshakes each cost as much as ten.

| Delay of a packet between hosts | The dead host is gone after |
|--:|--:|
| None, which the test requires to pass | 1.9 s |
| 150 ms | 1.9 s |
| 300 ms | 4.0 s |

It prints `host-1 still forwards`. The delay is put in by hand: the simulator does not work it out from the hosts' load.

Three more are expected to fail in the same simulator. Each must pass with handshakes of 0.45 ms, which is what a resumed one was measured to take, and fails with 1.8 ms, as on a crowded machine.

| Test | Case | It prints |
|---|---|---|
| `TestAFleetThatRestartedBehindACutCatchesUpInTime` | The fourth, but not the loss of power | `host-1 has not converged` |
| `TestABusyFleetThatKeepsChangingReflectorsConvergesInTime` | The fifth: a reflector restarts each second | `host-1 has not converged` |
| `TestABusyFleetThatKeepsChangingReflectorsIsRefusedNoVM` | The same, and its 409 | `control-1 would refuse a VM for host-1` |

They show that slow handshakes are enough for those signs, and not that they were the cause on the real machine. The simulator has no 429. The 409 saves nothing, and the write can be sent again.

With real processes, `perch bench --hosts 4000 --aged --experiment cold-start` shows the fourth ([the runs](../docs/results.md#while-things-fail)). The audit's workload for the fifth is `--full --seed 90310 reflectors`.

## Cost

A restarted reflector holds its feed while hosts wait in line, for 20 s at most.

## Second reading

The three tests of the fourth and fifth cases failed as expected in both of two runs, and took 1 to 4 s each. They have a fixed seed and a simulated clock.
The one for the 409 looks at `Down`, while since bug 434 a refusal needs `SurelyDown`. It failed in the same way with that.
