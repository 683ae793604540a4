# Feed in order, or as routes are announced?

**Problem.** A change waits up to 100 ms for its new host to announce it. Fed strictly in order, everything behind it
waits too. `perch bench` showed it: one silent host put the p99 at about 105 ms for everyone, until it was declared down.

**Options.** Both were built.

1. *Strictly in order* (`5cc6d3b`). Each route is sent once.
2. *Overtaking* (`3b0b630`). When the head of the queue is stuck, the routes behind it that are ready go out at once, and
   lie on top of each host's table until the cursor reaches them. Those are sent twice.

Feeding everything as it is announced, with no order, was not built: tables at one cursor would differ, and the digests
that find a wrong table would be lost.

4,000 hosts with 2 VMs each, 15 s, replaying one trace in which 40 hosts are frozen from 2 s to 4 s, and 40 others from
7 s to 9 s (`perch bench --trace FILE`). Alternating runs on a 32-core AMD EPYC virtual machine:

| | In order | Overtaking |
|---|--:|--:|
| p99 to last host, ms | 240.6, 116.4, 138.5 | 131.5, 67.7, 66.5 |
| MiB sent | 132.6, 132.5, 132.5 | 148.3, 136.8, 136.8 |
| Reflectors' MiB | 445, 447, 438 | 618, 595, 668 |
| MiB a host | 2.66, 2.67, 2.65 | 2.87, 2.83, 2.89 |

**Choice.** Overtaking: half the p99 while hosts fail, for 3% more bytes.

**What it cost elsewhere.** At first a change was overtaken after 5 ms. On a busy machine the head nearly always waits
that long, so most routes went twice, just when there was no time for it. Now the head must have waited a whole round,
and nothing overtakes in a queue of more than 256 (`2c2220a`). The table above is from before that change.
