# The baseline

**Commit `bed3e5d` is the baseline.** It is the first in which the whole path runs at full size: 4,000 host
processes, 120,000 VMs, TLS, fsync and the production timers. Later versions are measured against it, so the flags
and the JSON of `perch bench` only grow from there.

`perch bench --hosts 4000 --duration 15s --json`, three runs on a quiet 32-core AMD EPYC virtual machine. Times
are p50 / p99 / max in ms. Every run had nothing wrong, late or refused, and ended with 16,470 routes a host.

| Run | To last host | Until saved | Hosts' cores | Reflectors' cores | MiB a host |
|--:|--:|--:|--:|--:|--:|
| 1 | 30.4 / 146.6 / 183.0 | 18.5 / 64.4 / 114.5 | 20.3 | 6.3 | 3.1 |
| 2 | 25.7 / 132.4 / 167.0 | 15.2 / 53.0 / 87.4 | 20.1 | 6.3 | 2.9 |
| 3 | 27.5 / 145.1 / 194.5 | 15.8 / 57.7 / 106.8 | 20.2 | 6.3 | 3.5 |

The baseline has no figure on an aged table. With `--aged` it collapsed during the fill in three runs of three,
and did not recover: see [overload-collapse.md](overload-collapse.md). So comparisons with it use a fresh table.
