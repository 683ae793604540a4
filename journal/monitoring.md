# Being watched, without paying for it

Except in the last section, all runs were on one 32-core machine that others were loading too, so compare figures only within a run.

## Time to last host, in production

`perch bench` reads every host's timeline, and needs their clocks to agree. A live cluster has neither. What the control
servers hear anyway is no use: hosts report with their keepalives, every 500 ms, and the figure is about 35 ms.

So one change a second is *watched*, as for `?wait=converged`: every host confirms it at once, and the control server
times that on its own clock. It needed no new message, and nothing in the agent. Each server picks the first change of
each second, so they share the confirmations and all have the figure, whoever leads.

The first plan was a p50, p99 and max for each second. Of one sample those would be one number under three names, so
`/v1/series` gives the sample, and quantiles only for the ten minutes.

**Is it right?** `perch lab up --timeline 16384`, `perch bench --lab`, and then control-1's `/v1/series`, in ms:

| Hosts, seconds | bench, all: p50 / p99 | bench, with a route: p50 / p99 / max | sampled: p50 / max |
|---|---|---|---|
| 200, 60 | 6.9 / 32.8 | 8.6 / 35.9 / 87.8 | 7.3 / 18.0 |
| 4,000, 40 | 11.3 / 78.1 | 39.3 / 88.0 / 125.3 | 42.0 / 114.0 |
| 4,000, 40 | 13.9 / 111.8 | 41.4 / 133.8 / 191.1 | 44.1 / 143.4 |

It follows `fed_last_host_ms`, to within 3 ms at the median, and not `last_host_ms`, since it waits for every host even when a
change needs no route. It lacks the commit (4 ms here) and adds the way back, which nearly cancel. It sees too little of the tail: a minute has
60 samples, and a burst gets no more than a quiet second does.

**What does it cost?** Runs with and without it failed to say. At 4,000 hosts the p99 with a route was 88 and 134 ms
with it, and 192 and 47 ms without: that is the neighbours. But the timed change is always at the start of a second, so one run holds
its own control. From `perch bench --hosts 4000 --duration 90s --steady`, with a line added to print each change's times:

| Acknowledged | Changes with a route | p50 | p90 | p99 |
|---|---|---|---|---|
| in the first 50 ms of a second | 571 | 36.1 | 49.0 | 117.9 |
| in the rest | 11,728 | 34.9 | 46.7 | 83.6 |
| the other 19 slices of 50 ms, each by itself | | 34.6 to 35.2 | 43.9 to 51.3 | 61.2 to 113.4 |

So a twentieth of the changes take about 1 ms longer. That slice also has the worst p99, but it rests on six changes,
and is close to the next. `--time-every` makes timing rarer, or ends it.

**And in processor time?** With all of operations in, control servers used about 0.2 cores more at 4,000 hosts, and reflectors 0.3
([every run](#what-operating-costs)). We suspected the timing, but whole runs differ by more than that. So a build timed
changes only in every other 4 s, under `perch bench --lab DIR --steady --rate 360 --duration 132s`, while the processes' clocks were read. Cores, over 15 pairs:

| | Timing | Not | Difference | Its standard error |
|---|---|---|---|---|
| control servers | 1.251 | 1.170 | 0.081 | 0.014 |
| reflectors | 4.113 | 4.029 | 0.084 | 0.045 |
| hosts | 7.693 | 7.684 | 0.009 | 0.107 |

That is less than half of the rise, and 2% of the reflectors' work, so the default stays at a second. Profiles of the control servers, before and after
at 100 hosts and after at 4,000, showed no one new cost; at 100 hosts the rise was only 0.05 cores. The reflectors were not profiled. The meter
on each host's frames is the next suspect.

## Metrics from the host agent

The metrics library imports net/http, which the agent must not link. So `internal/monitor` writes the text itself, and answers one
request to a connection. Reflectors use it too. That also gave every metric its help, which `promtool check metrics` wants.

Mean private memory of 200 hosts after a minute of `perch bench --lab`, from `smaps_rollup`, in KiB:

| | 10 s after the load | 20 s later |
|---|---|---|
| built without the listener | 3,158 | 3,015 |
| with it, scraped twice a second from then on | 3,134 | 3,150 |

Listening costs nothing that shows, so a lab on one machine leaves it on. Scraping at 30 times the usual rate leaves 135 KiB of
garbage. A flood is bounded too: one idle host, scraped as fast as one client could, went from 1,920 KiB dirty to 3,392
after 5,000 scrapes, and had 3,404 after 20,000.

## Stopping a leader

A rolling restart failed no write even without a handover. But each stop of a leader cost an election, so
now it hands over first. The slowest write, with its retries, at each of three stops of a leader in
`perch check --scenario rolling-restart`:

| | Hosts | ms |
|---|---|---|
| no handover | 100 | 346, 294, 247 |
| handover | 100 | 124, 118, 88 |
| handover | 4,000 | 123, 51, 87 |

A handover only makes the heir stand early. Its votes pass [the guard](store-guard.md) like any others, and an heir that has not
caught up declines. Reflectors and hosts needed nothing: their peers see the connection close, and switch at once.

A reflector is not ready until its verdicts are complete, 4 s after its start. Otherwise a quick script would stop the
next before the hosts had found the first.

## Settings from the environment

Reading a variable as its flag's default would have printed secrets in `--help`, and would not satisfy a required
flag. So variables fill what is still open after parsing, unless a flag that excludes them was given. The lab
passes none on to its nodes: `PERCH_RELEASE_AFTER` would have changed the servers behind the checker's back.

## What operating costs

Before and after tokens, history, changes of the roster, limits on hosts and metrics. `perch bench --hosts 4000 --aged --experiment NAMES`,
the two commits in turn, on an idle EPYC. Runs 1 to 3 are `peak,tenfold,reflector-kill,leader-kill` with `f895413`; runs 4 to 6 are
`peak,cold-start` with `c18ad4d`, on another such machine. In runs 1 and 4 of `3e14ccb` the machine waited longest for its processors.

| | Before (`3e14ccb`) | After |
|---|--:|--:|
| **Peak:** to last host, p50, ms | 34.8, 33.9, 34.0; 34.1, 33.8, 34.5 | 34.6, 34.2, 34.2; 34.3, 34.4, 34.5 |
| p99 | 44.0, 41.9, 44.4; 41.9, 41.3, 43.2 | 43.6, 42.5, 42.7; 42.7, 42.8, 42.7 |
| max | 58, 74, 83; 66, 53, 80 | 88, 58, 65; 63, 69, 58 |
| Saved, p99 | 9.8, 8.4, 9.5; 9.0, 8.3, 8.9 | 9.7, 8.9, 9.0; 9.0, 9.0, 9.1 |
| A host's memory, MiB | 5.67, 5.59, 5.60; 5.76, 5.53, 5.69 | 5.84, 5.55, 5.60; 5.73, 5.78, 5.59 |
| Hosts' cores | 11.1, 10.1, 9.9; 10.0, 10.0, 10.7 | 10.9, 10.1, 10.4; 10.2, 10.5, 10.4 |
| Reflectors' cores | 6.09, 5.28, 5.23; 5.39, 5.22, 5.71 | 6.02, 5.51, 5.65; 5.64, 5.79, 5.77 |
| Control servers' cores | 1.61, 1.40, 1.39; 1.41, 1.40, 1.55 | 1.68, 1.57, 1.60; 1.61, 1.66, 1.64 |
| Control servers' memory, MiB | 420, 425, 426; 398, 427, 428 | 479, 475, 481; 478, 479, 481 |
| **Tenfold:** to last host, p50 | 42.8, 37.0, 37.1 | 39.6, 38.3, 40.4 |
| p99 | 244, 176, 157 | 176, 171, 216 |
| max | 496, 255, 293 | 294, 292, 394 |
| Saved, p99 | 111, 65, 90 | 76, 85, 118 |
| **Reflector killed:** worst change, ms | 316, 295, 277 | 270, 255, 280 |
| **Leader killed:** worst change | 277, 382, 427 | 269, 383, 463 |
| **Cold start:** all current after, s | 3.53, 3.60, 3.30 | 3.76, 3.95, 3.58 |
| Counted as wrong | 6, 8, 0 | 41, 31, 7 |

The time to last host and a host's memory did not move beyond the noise. The agent's binary grew from 8.1 to 8.6 MB. These are worse, and were left so:

- **Control servers** take about 18 MiB more each. Most of that is the history, whose entries now have a time and names ([history.md](history.md)).
- **Control servers use about 0.2 cores more, and reflectors about 0.3,** though the ranges overlap. Timing one change a second is 0.08 of each
  ([above](#time-to-last-host-in-production)). We did not find the rest.
- **A cold start** was about 0.3 s slower in each pair. It passes the 3 s after which the bench counts "host is down" as wrong ([cold-start.md](cold-start.md)),
  so more was counted. We read only the first three of each run. One of those, in run 5 of `3e14ccb`, was of another kind: a probe saw
  "not ready", against its host's timeline. That is not explained. No other round had anything wrong, and none a late change.
