# Being watched, without paying for it

All runs were on one 32-core machine that others were loading too, so compare figures only within a run.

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
([every run](../docs/results.md#what-operating-costs)). We suspected the timing, but whole runs differ by more than that. So a build timed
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
