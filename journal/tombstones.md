# Tombstones that hosts are sent only when needed

A stop at home sent no route, so a host that missed it went on delivering, and seven rules of liveness existed to close that gap.
Now every stop is a tombstone until the block's host confirms it, and a reflector feeds that tombstone only if the confirmation is 100 ms late.
Each host gets 152 routes a second on a fresh table, as before, where tombstones that are always fed made it 331.

## The problem

The rules were holes, spilled holes, debts, the horizon, blind hosts, the poll, and a wait for starts into a hole. Each was added for one failing seed
([stopped-vms.md](stopped-vms.md), [spilled-holes.md](spilled-holes.md)), and their corners were known limits. Two of those were wrong answers: a stopped VM
was reached after 3 s, and `wait=converged` returned early. The root was that the only record of a stop at home was in a history of limited length.

## The options

| | The record of a stop | Fed to every host | Code |
|---|---|---|---|
| Holes | the history, and liveness once that has run out | nothing, or a list of holes | `8e48481` |
| In the log | a tombstone, and later a release, each a change | both | `867e109` |
| **Pending** | a list in the intent, which the leader prunes | nothing, unless the host is late | chosen |

We also reasoned about releasing within a round, so that tombstone and release cancel in one update, and did not build it. It needs a Raft write for each stop,
and every host whose turn falls between the two still gets both. The pending design does that cancelling in the reflector, with no write in the way.

The pending design adds no mechanism. A move already waited for its host's announcement, and was fed as an owed route if that was late. A stop at home,
and a return home, now wait in the same way, and the same messages (Refresh, Summary, the greeting) bring a late confirmation.

## The numbers

4,000 hosts on a 32-core EPYC that ran nothing else, three runs of each in turn. The pending design is `555314e`, which also has that day's other changes.
`perch bench --hosts 4000`, and `perch bench --hosts 4000 --aged --experiment peak,tenfold`. No run had a wrong, late or refused change.

| | Holes | In the log | Pending |
|---|--:|--:|--:|
| Fresh: routes a second to each host | 152 | 331 to 332 | 152 |
| Fresh: p99, ms | 88.9, 44.3, 47.0 | 57.2, 47.8, 45.1 | 44.6, 43.8, 43.7 |
| Fresh: cores of the hosts; of the reflectors | 11.4 to 12.1; 6.0 to 6.6 | 11.4 to 12.0; 5.9 to 6.4 | 11.5 to 11.6; 6.0 to 6.1 |
| Aged: routes a second | 194 | 300 | 194 |
| Aged: p99, ms | 44.9, 44.1, 45.4 | 46.1, 43.3, 43.7 | 52.6, **1,146, 1,147** |
| Aged: MiB of a host | 5.5 to 6.0 | 5.4 to 5.6 | 5.4 to 5.5 |
| Ten times the rate: routes a second | 1,915 to 1,924 | 2,987 to 2,996 | 1,929 to 1,956 |
| Ten times the rate: p99, ms | 250, 173, 178 | 276, 236, 302 | 354, 331, 236 |
| Ten times the rate: cores of the hosts | 13.3 to 13.5 | 13.6 | 14.4 to 14.6 |

The same again with `0e96c78`, which has a later admission window, against holes alone:

| | Holes | Pending |
|---|--:|--:|
| Fresh: p99, ms | 43.7, 46.2, 42.8 | 134¹, 53.2, 48.4 |
| Aged: p99, ms | 44.3, 44.1, 43.0 | 91.5¹, 51.9, 75.7 |
| Aged: worst change, ms | 63, 65, 59 | **1,208**¹, 93, **1,168** |
| Aged: cores of the hosts; of the reflectors | 10.5 to 11.4; 5.7 to 6.3 | 11.7 to 12.1; 6.5 to 7.1 |
| Ten times the rate: p99, ms | 120, 435, 221 | 2,622¹, 286, 226 |

¹ The machine's processors were taken by others for 288 s of that run, and 449 changes at ten times the rate were later than 3 s.

The changes of 1.1 to 1.2 s had nothing to do with tombstones: they were [429s after the fill](overload-window.md#later-a-debt-that-outlived-its-flood).
With that mended (`c89242b`), the same commands gave this, alternating with `8e48481` on 32 cores:

| | `8e48481` | `c89242b` |
|---|--:|--:|
| Fresh: p99, ms | 59.7, 45.4, 68.1 | 47.0, 46.0, 47.1 |
| Aged: p99, ms | 49.5, 48.5, 45.2 | 142.5², 47.2, 42.7 |
| Aged: worst change, ms | 86, 105, 65 | 321², 84, 68 |
| Aged: cores of the hosts; of the reflectors | 10.6 to 11.3; 5.9 to 6.4 | 10.5 to 11.8; 5.8 to 6.5 |
| Aged: MiB of a host; of the reflectors | 5.5 to 5.8; 578 to 590 | 5.4; 555 to 562 |
| Aged: MiB that the reflectors sent | 284 | 391 to 423 |
| Ten times the rate: p99, ms | 167, 156, 178 | **1,802², 360, 301** |
| Ten times the rate: p99 until saved, ms | 82, 72, 77 | 1,693², 205, 177 |

² The machine's processors were taken by others for 365 s of that run.

**At the peak rate the aims are met:** under 200 routes a second, and the p99, cores and memory within 10%. **At ten times the rate the p99 is nearly twice what it was.**
Most of that is lost before the write is saved, so in the control servers. We have not found where. The candidate also has the new limits of the API, and the entries that release tombstones.
The extra bytes are, by our reading, the [checkpoint](rollback.md) that goes with each update.

## A pending move keeps the earlier route

A pending route used to drop packets. A host that was cut off just after it got one dropped a running VM's packets until the cut healed, against `static`.

| Option | Against |
|---|---|
| A reflector feeds a pending route only after fresh word from a control majority | The route can still be in flight when the cut comes. Any message that starts the dropping can |
| Send to the new host without its announcement | That host may relay to a VM that has stopped |
| **Keep the earlier route until the announcement comes, or the new host is down** | One small map in the table, and an update must carry the steps before a pending route |

Only the last was built. It also ends the loss of packets in a move whose host is slow, since the old host goes on delivering meanwhile.
A probe reports the route that was used, so an owed route says "no route" only if there is no earlier one.

## What failed

The first version passed every case of the simulator after four small fixes, and 160,000 seeds. [A search of every state](every-state.md) and
[direct tests](direct-tests.md) then found eight more faults within the hour, one of which delivered to a stopped VM with no fault but a slow host.
Most were in keeping the earlier route, and in removing a host or a tenant. The simulator had looked only after 3 s, by when a Refresh had hidden them; it now checks the invariants after each message.

**A wrong guess.** We expected the tombstones in the log to cost latency at the peak. They did not: their cost is in routes, and in the p99 at ten times the rate.
