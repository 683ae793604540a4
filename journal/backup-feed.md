# A backup feed for the hosts of a stalled reflector

When a reflector was killed or froze, its hosts had no news for 200 to 350 ms.
Now reflectors watch each other every 10 ms, and the others feed a silent one's hosts at once, without waiting to be asked.
At 2,000 hosts the worst change fell from 196 to 106 ms for a kill, and from 347 to 132 ms for a freeze.

## Where the time went

A peer counted as behind only after two rounds and 50 ms, which was looked at every 50 ms. Then came an alert to each host, its Subscribe, and the update.
A kill was no better, because Linux closes a dead process's sockets one at a time, and its peers' last ([tenfold.md](tenfold.md)). So a kill begins as a freeze, and one cure serves both.

The wait was long because it compared cursors, and a healthy feed's cursor may lag. Silence needs no such allowance. Three reflectors can afford to send each other a keepalive
every 10 ms, as BFD does, where 12,000 sessions cannot. They do so only for 300 ms after a change, so an idle cluster does no more work than before.

## Options

Both use that watch.

1. *Tell the hosts to switch at once* (`c00f4e7`). It is the old alert, sent sooner.
2. *Feed them unasked* (`3621bc1`). A table takes updates from any reflector in any order, so nobody has to agree. The host stays subscribed where it was, and switches by the old rule if the stall lasts.

`perch bench --hosts 2000 --aged --experiment peak,reflector-kill,reflector-freeze --duration 6s`, one run each, on 16 cores of a machine whose other 16 were busy:

| | Before (`53319e2`) | 1. Switch at once | 2. Backup feed |
|---|--:|--:|--:|
| Killed: worst change, ms | 196 | 124 | 106 |
| Frozen: worst change, ms | 347 | 104 | 132 |
| No fault: p99, ms | 69 | 89 | 106 |
| No fault: reflectors' cores | 3.58 | 3.82 | 3.46 |
| No fault: MiB sent | 62 | 59 | 58 |

At 4,000 hosts on 32 cores, in turn, with `--duration 6s`. One more run of option 1 was cut off at 115 s. Option 2 ran `loss` first, so its kill was not the first round after the fill:

| | 1. Switch at once | 2. Backup feed |
|---|--:|--:|
| Killed: worst change, ms | 199, 127 | 250, 80, 74 |
| Frozen: worst change, ms | 234, 82 | 90, 78, 79 |
| Processor time that the machine's host withheld, s | 58, 0.5 | 148, 2, 2 |

**Choice.** The watch is most of the gain. Option 2 is ahead in the quiet runs, but they are few, and with processors withheld either can miss the targets. We chose by what a false alarm does, since a limit of 30 ms will give some on any busy machine.
With option 1 a third of the fleet changes its feed and stays away for 5 s, and such herds have made the tail worse before ([standbys.md](standbys.md)). With option 2 those hosts get one more update. That is reasoned, and not measured.

At 4,000 hosts on 32 cores, in [the same runs as for lost packets](packet-loss.md#options), the worst change for a kill fell from 278 and 291 ms to 77, and for a freeze from 243 and 266 ms to 102.
In those few runs, cores, memory and bytes did not rise.

## Details that mattered

- A standby knows a host's cursor only as of its last keepalive, up to 500 ms ago. To begin there would need one encoding for each cursor, and in a burst more than the 512 changes that may be sent without waiting for room.
  So it begins where a healthy feed would be, and marks the update. A host that finds a gap ignores it.
- A host used to leave its feed when its *table* was behind. The backup feed keeps the table current, and so would have kept the host with a dead feed until the session timed out. It now looks at what the feed itself has brought.
- The search of every state has the backup feed as a fault, from any cursor and for any length of time. That took it from 3.88 to 4.04 million states, and found nothing.
  In the simulator 11,000 new seeds passed, over its eight kinds of run. `TestAChangeDoesNotWaitForAReflectorThatHasStalled` fails without the change.
- The new messages shifted the simulator's random draws, and `TestAHostWhoseKernelHangsHoldsUpNoStop` failed. The old code fails it too, for one seed in 600. A host is called down after up to 2.65 s, another's kernel
  may take 300 ms to apply that, and the report of it waited 100 ms more. That report now leaves at once (`7d44990`), and 1,500 seeds pass.

## Not done

With more than about 3,000 changes a second the backlog is above 512 changes when the stall is found. Hosts then get no backup feed, and switch by the old rule.
A host whose own path to its reflector stalls is not helped either, since the peers still hear that reflector.

A second reading found no way for the backup feed to give a host a wrong route. A host that lies about its cursor only loses its own backup feed.
