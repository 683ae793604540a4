# The tail at ten times the rate

**Problem.** `perch bench --hosts 4000 --aged --experiment tenfold` had a p99 of 157 to 244 ms on the EPYC. All of it is the one second in ten
with 9,000 requests. With temporary code we took that second alone, from runs of 6 s: its p99 to the last host, in ms.

| Tried, in turn on one lab; three labs | |
|---|---|
| As it was (always first after the fill) | 1,099, 271, 318 |
| A window of 30,000, so that hosts are never hurried | 1,407, 219, 187 |
| A short scheduler slice for control servers and reflectors | 533, 205, 290 |
| Both | 1,382, 356, 361 |
| That window, `GOGC=400` and `GOMAXPROCS=6` | 4,498, 259, 260 |
| That window, and `nice -15` for servers and client | 393, 217, 280 |

The first lab's machine was waiting for its processors. We suspected admission, but it held no write in any run. Priority made saving quicker and the
feed slower by as much. So the machine is simply full: the round wakes 143,000 hosts a second whatever else goes on, and each change wakes more for its assignments.

**Choice** (`1184c84`). From 2,000 changes a second a round takes longer, up to twice as long at 10,000. In turn on one lab, three labs:

| | Fixed round | Longer when busy |
|---|---|---|
| To last host, p99 of the burst | 507, 247², 255, 366, 286, 283 | 210, 266², 207, 170, 162, 163 |
| Until saved | 397, 140², 188, 248, 173, 221 | 99, 184², 113, 72, 100, 85 |

² With the wide window. That pair went the other way.

The peak's bursts are 900 a second, so it is untouched: a p99 of 46.3, 42.4 and 43.6 ms, against 44.3 in one run before. The whole experiment was not run again beside the floor.
On separate machines, which are not short of processors, this may cost up to a round at high rates; that was not measured.

## A killed reflector: explained, not mended

The worst change took 321, 264, 281 and 283 ms on the EPYC. Linux closes a dead process's sockets one at a time, the newest first: with 3,000 bare sockets the first
closed after 23 ms and the last after 65, and here each close also wakes a host. Its peers' sessions are the oldest, so they hear last and cannot warn anybody.
Moving those to high descriptors might help, but rests on the kernel's order. It was not tried.
