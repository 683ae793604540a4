# A storm of handshakes that feeds itself

**How it showed.** In the outside check at 4,000 hosts, on a machine that other work had starved, sessions timed out and were dialled
again for 70 s and more after reflectors had restarted. No safety promise broke, but nothing converged.

**To see it again:** a lab of 4,000 hosts under the peak load, every node confined to 8 cores with `taskset`, and `perch lab restart reflectors`.
Every 3 s we counted the sessions, of 12,000, that had been there 3 s before. These are single runs.

| | Sessions that lasted, at 6, 12, 18, 24 s | Hosts up at 24 s |
|---|---|--:|
| Before | 764, 383, 276, 6; and 2,199, 304, 1,491, 806 | 3; 197 |
| Handshakes take turns, hosts back off (`60a4350`) | 2,618, 1,565, 2,009, 2,336; and 3,215, 1,174, 479, 1,485 | 2,101; 680 |
| And a host with late timers dials one at a time (`655c8b2`, removed)¹ | 3,235, 233, 12, 12 | 0 |
| Turns paced by the reflector's lag (`bbb246f`)¹ | 1,344, 1,288, 1,447, 3,012 | 2,395 |
| And a back-off of up to 8 s (`2f48cbc`) | 4,611, 3,889, 1,255, 4,006 | 3,142 |
| And [arrears, and standbys that yield](outside-check.md), on the shared machine of that check | 5,754, 8,173, 7,472, 6,379 | 2,819 |

¹ On a shared Xeon; the others on an idle EPYC.

**The wrong guess** was that the hosts were starved. `perf record` showed each reflector's loop and poller with 4% and 3% of a core, and its
handshakes with 35%: they are many threads, and the loop is one. So it read late, took that for the hosts' silence, and hung up.

**Choice.** Only a few handshakes compute at once, and fewer still while the loop is behind. One that waits 500 ms is turned away, and its host
backs off. A reflector adds its own lag to the silence that it allows. A dial that gets no answer earns no back-off, so a heal is as quick as it was.

**That damped it, and did not cure it.** The run at `2f48cbc` climbed to 7,534 sessions and 3,659 hosts by 48 s, and then fell back to 1,250. The last had 3,967 hosts up at 12 s, and lost some again. We did not
establish that 8 cores can carry this fleet at all.
