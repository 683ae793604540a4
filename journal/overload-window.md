# Overload: a window that leaves slack

With 30,000 changes a second offered to 4,000 hosts, writes were accepted that reached hosts up to 7.7 s later, and live hosts were called down.
The admission window now counts only changes that were both made and confirmed in the last 0.85 s, and a reflector no longer takes its own delay for its hosts'.
With 0.8 s the worst change took 0.9 s at 30,000 a second and 1.2 s at 60,000, and with 1.2 s it took up to 2.1 s, for about as many changes saved.

## Measuring it first

The benchmark could not offer such a rate. Its client retried each 429, 16 batches at a time, and timed every write from when it was first due. So a correct refusal
looked like a late change. Dropping refused writes would not do either: later writes then name VMs that never started, and the load gets lighter.
Now each change that falls due pays for one attempt, and a refused write takes the place of a later one (`workload/offer.go`).

All runs below are `perch bench --hosts 4000 --aged --experiment overload`, on 32 cores, with one run of each.

## Why the first window did not hold

We logged the hosts' cursors and the window five times a second. The window worked as [designed](admission.md), and the design was wrong:

- **It aimed at half of the deadline.** It allowed what the fleet had confirmed in the last 1.5 s, so a flood kept a standing queue of 1.5 s, for the host at the
  ninth decile. The slowest host was two to three times as far behind.
- **Capacity is not steady.** Hosts grow their tables at about the same time. In a model, a fleet that slows from 25,000 to 5,000 a second makes a change wait 6 s
  (`TestChangesAreInTimeWhenAFloodedFleetSlowsDown`).
- **It took catching up for speed.** A backlog that was confirmed at last, however late, opened the window by its size.
- **It never closed below 6,000,** however slow the fleet was.

A standing queue on one machine also means full processors. Reflectors then fell silent for over a second, and the control servers lost their leader.

## The options

The new window is the number of changes that were made *and* confirmed within a horizon. At a rate r and a delay d that is r(horizon - d), and the backlog is rd.
So the loop settles where d is half of the horizon, on any fleet, and closes once d is all of it. Commit `e477ccd` has it with both settings open.
The machine ran nothing else. These runs were made before stops at home became tombstones.

| Window | Saved a second, of 30,000 | Worst, ms | Saved a second, of 60,000 | Worst, ms |
|---|--:|--:|--:|--:|
| The old one | 18,142 | 7,742; 31,128 late, up to 58 hosts down | not run | |
| Horizon 1.2 s | 24,981 | 1,336 | 29,442 | 1,872 |
| 1.2 s, averaged over 4 ticks | 22,974 | 1,420 | 25,679 | 2,071 |
| Horizon 0.8 s | 24,067 | 908 | 28,449 | 1,167 |
| 0.8 s, averaged over 4 ticks | 24,200 | 842 | 27,783 | 1,227 |

The longer queue buys almost nothing, so we took 0.8 s. We had expected averaging to matter, and it did not. The window rises at once and falls by halves, with which the model reaches a fleet's full capacity.
The horizon then became 0.85 s. With 0.8 s, a modelled fleet that needs 0.35 s for each change lost 2.4% of 30 s of writes while the window opened, and `TestAdmission` allows 2%.
With 0.9 s, the modelled fleet that slows to a fifth made a change wait 3.2 s. That figure depends on where the window's cycle is just then, so a fivefold slowdown is about what the slack covers.
On a machine that was busy with other work (load average over 100), 0.8 s saved 16,045 and 17,834 a second, with a worst change of 1,665 and 2,394 ms.

The price: a fleet that needs over about 0.4 s for any change, even when it is asked to confirm at once, gets little more than the assured 1,000 a second.
`TestAdmission` used to demand full capacity of a fleet that needs 0.5 s. For that fleet it now checks only the delay, the limits and the quiet tenants.

## What goes with it

- **Credit.** The floor of 6,000 became a token bucket that refills at 1,000 a second. It starts an idle fleet off, and a flood gets it only once. It also lets a backlog of
  the peak through after any fault, so the special case for a server with no reflector went. Before, that backlog was refused once hosts had been absent for 20 s.
- **A fair share** of the assured rate replaces two rules: the last fifth of the window for light tenants, and the assured rate for all but the busiest.
  With a window that shrinks quickly, the last fifth refused the model's quiet tenant up to one write in three.
- **One host could have throttled everybody.** The feed waits up to 1 s for an announcement while hosts are slow, and counted the same host's slowness. With a horizon
  under 1 s that would have shut the window. Only other hosts count now (`rib/slow.go`). This was found by reading.
- **Silence is counted only as far as the reflector has read.** The old estimate was how long the poller had been busy, plus the last message's wait, and was capped at 3 s.
  Now the poller notes when it began the last sweep that covered every socket, and each queued message carries that time (`relay.SetLag`).

## What failed

**Ten times the peak got 429s.** `--experiment tenfold` had a p99 of 1,150 ms, against 538 with the old window in a noisy run. At that rate hosts confirm only with their
keepalives, which the window took for a delay of 0.6 s, so half of the credit was gone before each burst. A small window now counts each change four times.
The one run since was on a busy machine, and had a p99 of 806 ms. Some writes still took 1.9 s to be saved, so probably got 429.

**With tombstones, 60,000 a second failed again:** 5,449 changes were late, with a p99 of 4.0 s, while 30,000 had a worst of 941 ms. We did not catch that in a trace, so this is from reading.
After a stall a reflector gave up on every announcement that was 100 ms old, though they lay unread in its own queue, and fed thousands of routes as pending.
A host that then changes its feed has to ask for them, 3,072 at a time, twice a second. The window cannot see this, as it goes by cursors.
A change now waits for its announcement until the reflector has read that far (`TestAnAnnouncementThatWaitsToBeReadIsNotLate`).
That run also reported a change that never came. A snapshot that confirmed a pending tombstone left no event in the host's timeline, which would explain it.
The next run that got through its fill, with a horizon of 0.9 s and on a busy machine, had nothing late or wrong: 11,034 and 13,160 saved a second, and a worst change of 1,246 and 1,884 ms.
Nor had the final code, on that machine with `--duration 16s`: 12,084 and 13,774 a second, and 1,347 and 1,744 ms. Neither was repeated on a quiet machine.

**A machine that cannot take 1,000 a second.** Twice the lab shared its 32 cores with so much other work that its servers did not run for seconds at a time.
In the first case the window was shut, the assured rate kept coming, and the backlog grew. In both, most hosts were called down. Admission cannot tell that from a fault of the hosts, in which it must not refuse the peak.

**Three runs of `b8b3e35`** on a 32-core EPYC (`perch bench --hosts 4000 --experiment overload`) had nothing late or wrong, and no host called down.

| Offered a second | Saved a second | Worst change, ms |
|--:|--:|--:|
| 30,000 | 15,078; 19,438; 18,690 | 1,418; 1,183; 1,001 |
| 60,000 | 14,817; 21,858; 23,275 | 1,751; 1,583; 1,514 |

## Later: a debt that outlived its flood

In 5 of 6 runs of `perch bench --hosts 4000 --aged`, a few changes took 1.1 to 1.2 s, where 8e48481 never took more than 0.13 s. We suspected the feed, which has
three timers of 1 s, and froze hosts and reflectors at random to provoke it. That was wrong. Once the bench named its slowest changes, all were in the first 0.1 s of the
first round, and all had taken 1.15 s to be *saved*: 150 ms held, a 429, and a retry after 1 s.

The fill before the round is a flood, and had left the credit in debt. The fleet had long since confirmed every change, yet the busiest tenant was refused, and hosts
were asked to confirm each update at once for several seconds more. Credit is now full again as soon as the fleet is idle and has confirmed everything.
