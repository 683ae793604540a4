# A port that is slow, or never comes

**Problem.** With real packets a host may announce a VM only once its port is wired, and that is up to the hypervisor. Everything
had been built on an announcement coming within milliseconds. One absent port would have held every host's `Settled`, and so
every `wait=converged`; had each host ask each reflector for the route twice a second; and after 10 s had its host condemned as a laggard.
And a start at home, which sends no route, would have counted as converged with no port at all.

Letting other changes pass is easy. The hard part is the VM's own wait: once `Settled` passes over a route, nothing says when each host has it.

## Options

These were reasoned about, and only the last two built.

| Option | Why not |
|---|---|
| Commit "the port is there" as a change | Exact, and it needs nothing new below the control servers. But it doubles the writes to the log, lets a host cause them, and the route would wait for a majority |
| Two watermarks, one that passes over such routes and one that does not | One absent port holds the second for good, and with it the wait of every later VM |
| Hosts list what they passed over | Thousands of seqs, from 4,000 hosts, twice a second |
| Answer a fixed time after the port has come | Wrong whenever a host is slower than that |
| Only the feed excuses, on a lease | A feed that misses the port's arrival keeps its hosts from asking the others until the lease ends. Two cuts in a row are over 3 s. Each switch of feed resends the list, and a host can end leases at will |
| Each reflector excuses, and a host may borrow one's word when it reports to another | Built. The simulator broke it: see below |
| **Each reflector excuses, and a host's report to it rests on its word alone** | Chosen |

## Choice

- A host sends every reflector the whole list of its VMs with no port (`Ports`), before any progress that passes them.
- A reflector *excuses* an owed route that its own host lists, until it is announced or replaced. The host cannot take that back, or it could wake the fleet at will.
- Each session carries the changes to that set: with the routes on the feed, and with keepalives on a standby. The host does not ask that reflector for
  those routes, and leaves them out of the `Settled` that it reports there. It still asks any reflector that does not excuse them.
- The reflector lists a route for the control servers from its excuse until each host has confirmed its end. So every report is true by itself:
  *this host has all up to here, but for my list*. A host that takes over 2 s to confirm is reported as lacking the route, and in time is a laggard.
- A start or a move has converged when the watermark has passed it, its host reports it wired, and no reflector lists it.

A change still waits its 100 ms for the announcement before it is fed as owed, so a port that comes in that time costs nothing, and the old host
relays. A port that takes longer does not count as a sign of a busy fleet, which would have stretched that wait to 1 s.

A cluster of stand-ins sends no `Ports` and no excuses. An Update, a Progress and a Refresh are one byte longer, and a Report two.

With 3,000 absent ports on 6 hosts (`go test ./internal/sim -run Storm -v`), hosts sent 7 Refresh while the VMs started, and none at rest,
nor when one reflector, one agent or every reflector restarted.

At `119e5f6` the two tests with ports and the three older ones each passed 20,000 seeds (`go test ./internal/sim -run 'Seeds|FaultsLast' -seeds 20000`).
Four [planted bugs](../harness/planted/bugs.go) each take one of these rules away. `TestSeedsWithPorts` finds every one within its first 10 seeds.

## What failed

**Borrowed excuses.** A reflector that hears neither a host nor its peers cannot excuse that host's routes. Most of its hosts believe that host down, and
wait for nothing. One that also hears another reflector believes it up, waits, and after 10 s is a laggard for knowing better. So at first that host
could pass over a route on another reflector's word, and said so, and the control server preferred any other report. The hole that this left was seen, and
thought too narrow to matter. `TestSeedsWithPorts` fell into it in 3 of 20,000 seeds (1037, 2897, 13202), just after reflectors had restarted: a 200 while a host lacked
the route. Now the host tells the reflector, which excuses the route itself if it holds that route's host down. That is also less code.

**Two ways to a stopped VM that have nothing to do with ports.** `TestPortsAppearWhileFaultsLast` judges 3 s after a reflector's restart, with the cuts
still there, which no test had. When the only informed reflector restarts, one with an old intent brings back a host that was down for not letting go.
The restarted one named stops at home, but not released markers (seeds 2151, 2655, 4938). It now names both. At seed 10899 the stop was older than the
history that came with the reflector's image. The simulator cuts that short at random; a real one has 131,072 changes. That is now a listed limit, and
[the test allows for it](checker-corrections.md#a-stop-before-the-history).

**A server that had just started** called every change converged, since it passed a write on before it had read which hosts there are.
A check from outside found that. A wait now begins once the server has the change itself.

## An upgrade

An agent that is away for 2 s must lose no packet. `TestAnUpgradeTakesNoHostDown` gives it a stop, a move or a start as it dies. With 100 seeds of each,
no host went down if it was ready 0.3 s or 0.45 s after its return. At 0.55 s, the stop and the move took it down: the 2.5 s in which a host must let go
had run out. That rule is what keeps `converged` for a stop at home, so it stays.
