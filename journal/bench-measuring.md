# Measuring the time to the last of 4,000 hosts

**Problem.** The figure is over all hosts and all changes. Probing that would take 1.2 million probes a second
for a single look at each, and would be the main load on the machine.

**Options.** These were reasoned, and only the last was built.

- Time `wait=converged`. It measures the way back too, trusts the reflectors, and leaves out any host that the
  cluster wrongly thinks is down.
- Probe a sample of the hosts. The last host is what a sample misses.
- Have each host note when it applied what, and read the notes afterwards. It costs a host one clock reading an
  event, but takes the host's word.

**Choice.** Timelines, with the host's word checked: probes chase up to 50 changes a second, and must agree with the
timeline in both directions to 0.1 ms. Which hosts count is decided from the faults alone, and which changes need
no route is worked out from the blocks and not taken from the API.

**What went wrong.**

- The first probe check raised false alarms: 3 in the first 11 rounds at 200 hosts. It expected "no route" from
  every host once a VM had stopped away from home. But the VM's own host stops it before the marker comes, and
  says "no such VM here". Both drop the packet. The check now allows that answer from that host alone.
- A host's timeline dies with its process, so at first a restarted host counted for nothing before its restart.
  A trace that restarted the whole fleet at 42 s then left out all 11,735 changes, printed a p99 of 0.0 ms, and
  "caught up in 27174 ms" for a heal at 16 s. The bench now reads a timeline a second before it kills the host.
  The same trace gave a p99 of 57 ms, and 805 ms for that heal.
- `--lab` took any VM in the lab to mean that it had been filled. With one stray VM it measured 0 changes and
  2,093 refusals, and exited 0. It now looks for its own tenants, and a load that is wholly refused is an error.
- The replayer made a start with a chosen address wait for any stop whose VM's name was being started again, since
  that VM's address was "not known yet". Its own test hung on that. Only a start *before* the stop leaves it unknown.

**Known limits.** The routes that a restart causes under load are a difference of two large counts, so the same
restart is also measured at rest, where the count is exact. The floor has no bursts and Perch's load has, so the
ratio is against Perch.
