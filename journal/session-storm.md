# The storm of sessions

When all reflectors restarted on a machine that was short of processors, hosts dialled, were turned away or timed out, and dialled again for ever.
Now a host waits in line for its handshake, and the reflector neither feeds pending routes nor calls a host down while that line is long.
On 8 cores, 8,126 of the 12,000 sessions then stood after 37 s and no live host was called down, where before 3,033 stood and 2,265 hosts were; so the storm is over, but the fleet does not yet settle.

## Where the time went

We profiled the whole lab with `perf record -a -g`, on 16 cores, during `perch bench --hosts 4000 --experiment reflectors-down`. Of 27 busy processor seconds:

| Work | Seconds |
|---|--:|
| Hosts dialling the two reflectors that were still dead, and waking up to do so | about 11 |
| Handshakes, at both ends | about 3 |
| Hosts applying their backlogs | 1.3 |

**The wrong guess** was that handshakes were most of it. Most was work that was thrown away. The last 1.8 s of that run's 3.0 were no work at all: routes that
had been fed as pending were confirmed, but a restarted reflector fed no confirmation of an older route, so each host had to ask.

## The steps, on 8 cores

`taskset -c 0-7 perch bench --hosts 4000 --experiment reflectors-restart`, with a fresh table, 36 to 45 s of the peak load, and 10 VMs a host (30 in the first row).
These are single runs, with other work on the machine's other cores.

| | Sessions opened | Standing at the end | Settled after | Live hosts called down |
|---|--:|--:|--:|--:|
| Dials at even intervals (`1180719`) | 4,674 | 3,033 | never | 2,265 |
| And hosts wait in line (`d29de47`) | 8,156 | 7,723 | not in 37 s | 1,397 |
| And the reflector waits for its line (`5b8621c`) | 12,008 | 12,000 | 27 s | none by the control servers; some by hosts |
| With [pings](headless.md), and hosts at nice 10 | 3,515 | 2,758 | never | none by the control servers |
| **Pings wait for the line; hosts not niced** | 8,146 | 8,126 | not in 37 s | none |
| The same, with hosts at nice 10 (undone) | 12,006 | 12,000 | 18 s | none |

- **Nothing is thrown away.** A host used to give a handshake 2 s, and a reflector turned it away after 0.5 s. Now it waits for up to 15 s, which costs neither end anything.
  The old limit also noticed cuts, so TCP's keepalive and user timeout do that now. The back-off for a busy reflector is gone.
- **Connect first, feed later.** Once the feed began, the hosts that were connected used up the processors on pending routes of the hosts that were not. So a restarted reflector holds its
  feed while authenticated hosts have waited over 250 ms in line, for 20 s at most. For the same reason pings wait while hosts arrive in numbers, and so do standby sessions.
- **A host's own rule** for giving up the missing (rule 8) now waits for arrivals too. That mended the third row.
- **Dials come at even intervals.** The same number of dials then leaves a longest wait of 0.4 s, and not 0.7. A host that is fed dials a stopped reflector once a second, and is woken if it loses its feed.
- **A route that was fed as pending is fed again** when it is confirmed, whatever its age.

## The lab's priorities

The last two rows differ only in the lab. Linux gives a reflector's loop the same share as each of 4,000 hosts, which no real reflector has to put up with.
So for a while, hosts in a lab of over 1,000 nodes ran at nice 10, and then at 19. Commit `e20d090` still has that.

**It was a mistake, and is undone.** Each step followed a failed run, and made the test easier: a starved reflector is the very thing that Perch is to survive. A second reader found it looser.
So the rows with nice prove no fix, and nor does the one pass of `power-loss` below. Every run of 1,000 hosts or more from `f256dea` to `e20d090` had it.
Without it, `perch check --hosts 4000` and its `reflectors-freeze-repeatedly` pass. So do two runs of `perch bench --hosts 4000 --experiment overload`, with a worst change of 1.4 and 1.3 s. Nothing else has been run again.

## TLS resumption

A ticket's key comes from the reflector's private key, so it outlives a restart and an empty disk. A handshake, both ends together, takes 0.42 to 0.46 ms resumed and 0.72 to 0.80 ms in full
(`go test ./internal/session -bench Resumption -cpu 1`). We did not measure it apart in a lab. It does nothing for a cold start, when no host has a ticket.

A second reader found two faults in this work. A thief with a reflector's key could forge a ticket, and pass for a control server to that reflector; only hosts may resume now.
And a handshake slept for a share of one reading of the reflector's lag, which after a freeze is the whole freeze.

## What still fails

`perch check --hosts 4000 --scenario S`, single runs.

| Scenario | 16 cores, hosts at nice 10 | 32 cores, nice 10, beside other work | 32 cores, nice 19, fewer pings |
|---|---|---|---|
| `no-reflector-left` | passed | | |
| `power-loss` | 2,699 writes refused | 1,041 refused | passed, with 0.15 s to spare |
| `fleet-returns` | five promises late | the same five | once the same five, then twice only `withdrawn` |

- **`make slack-8` fails before its restart.** It uses an aged table, whose fill is a flood of 145 s on 8 cores. Thirty seconds after that, 3,188 hosts were headless and 32 down (`4e13f26`, one run).
  We have not looked for the cause. The runs above that settled had a fresh table of 40,000 VMs.
- **`power-loss`.** A control server is back in 0.7 s with 120,000 VMs, but took 2.4 to 4.7 s while 4,000 agents were being started beside it.
- **`fleet-returns`.** The dead host goes 5.2 s after the heal, and is owed in 3. Since headless hosts, it goes only when pings have failed. Those wait for the crowd,
  and by our reading then need 3 s and not 1, because other hosts' pongs are slow. To ping all 4,000 at once was worse. Sharing the suspects out among the reflectors has not been tried.

## Not built

- **A returning reflector that calls its hosts by UDP.** It would end the futile dials, but needs another open port, and a reflector that has no intent knows no addresses.
- **A snapshot that a host need not read through.** That pass is about 1.2 ms a host, or 5 of some 60 processor seconds in a cold start.
