# Fan-out: what a wake-up costs

**Problem.** At the [baseline](baseline.md) the hosts used 20 of 32 cores to take 200 routes a second, and every step
of a write queued behind them: the p99 until saved was 53-64 ms. `perf record -a` showed the hosts in futexes, sleeps
and Go's scheduler, and hardly in the table.

**1. System calls that do not wake the monitor thread** (`df578b2`). An ordinary read tells Go's runtime that it may
block, which wakes a second thread that polls for a while and sleeps again. Our sockets never block, so sessions make
the call directly.

**2. A rolling round in place of sweeps** (`8948ea1`). A sweep sends one batch to everyone and then waits, so a change
waits for the next sweep *and* for its host's place in it. In a round each host gets all that is known at its turn.

Alternating runs on a 32-core AMD EPYC virtual machine, p99 to the last host in ms:

| Command | Before | After |
|---|--:|--:|
| `perch bench --hosts 4000 --duration 15s`: `bed3e5d`, and `3b0b630` with both | 146.6, 132.4, 145.1 | 51.1, 48.7, 41.3 |
| the hosts' cores in those runs | 20.3, 20.1, 20.2 | 13.7, 13.7, 13.0 |
| the reflectors' cores | 6.3, 6.3, 6.3 | 8.9, 8.9, 8.4 |
| `--vms-per-host 2 --duration 10s`: `df578b2`, and `8948ea1` with the round | 241.2, 106.8, 170.4 | 103.0, 129.3, 114.9 |

The last row was taken while the machine's own host was busy, and its ranges overlap: **it does not show that the round
alone is a gain.** We kept the round because it lets the pace follow confirmations smoothly.

**It cost the reflectors.** Their CPU rose as the hosts' fell. On an idler machine more writes must wake a sleeping
core, which in a virtual machine is dear: 45% of a reflector's time is inside the kernel's wake-up of the receiver
(`perf record -g -p PID`, under `sock_def_readable`), and 79% in writing altogether.

**3. Bringing that under five cores.** Single runs of `perch bench --lab DIR --duration 10s`, 4,000 hosts, aged, on a
32-core Xeon virtual machine. They gave the direction; [the results](../bench/results/README.md) have the final figures.

| Tried | p99, ms | Reflectors' cores | Idle cores | |
|---|--:|--:|--:|---|
| A round of 20 ms | 31.5 | 5.5 | | |
| `GOMAXPROCS=4` | 34.0 | 5.5 | | no gain |
| `GOMAXPROCS=2` | 134.3 | 4.3 | | too slow |
| A round of 24 ms | 32.9 | 5.3 | 2.1 | |
| Hosts' keepalives bunched on a 25 ms grid (`e8de515`) | 34.4 | 5.1 | | within the noise; removed |
| One poller for all hosts' sessions (`71e92f8`) | 35.7 | 5.2 | 1.2 | kept for the next table |
| A round of 28 ms (`02f3c91`), in another experiment's calm part | 37.0 | 4.5 | | chosen |

We expected the poller to save a core and a half. It saved 0.9 at rest, and nothing at the peak rate, where the writes
became dearer again. So the last step is a plain trade: 4 ms of every change for half a core.

**4. Ten times the rate.** The same with `--rate 3000`, whose bursts are 9,000 single requests a second:

| Tried | p99 to last host, ms | p99 until saved, ms |
|---|--:|--:|
| As above, 24 ms | 765 | 843 |
| The client spreads over 8 HTTP/2 connections (`e8de515`) | 200, 443, 388 | 129, 389, 324 |
| `GOGC=400` for control servers; not kept, as it doubled their memory | 160 | 101 |
| `GOMAXPROCS=6` for control servers; not kept | 552 | 326 |
| The poller | 147 | 76 |

We suspected, in turn, Raft's batch size, admission, snapshots and a few hot VMs. It was none of them. The machine is
about 78% busy in a burst, and every hand-over between threads then waits for a core.
