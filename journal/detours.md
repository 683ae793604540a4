# Reflectors that talk through a control server

When two reflectors could not talk, each called the other's hosts down, although both reached the control servers and every host could reach every other.
Now a reflector that has not heard a peer for 250 ms asks it, through the control servers, to send its messages that way too.
On a lab cut into two halves, lost probes went from 4,468 of 6,696 to none, and a calm fleet sends nothing more than before; relaying all the time made reflectors send about 35% more at 50 hosts.

## How it showed

The scenario `two-halves` gives 12 hosts only reflector 1 and 12 only reflector 2, and cuts the reflectors from each other. Both reflectors reach a control majority, so both give
verdicts, and each has no evidence for the other's hosts. Moves failed too: an announcement never crossed, and `wait=converged` answered 200 when 12 of 24 hosts had the route.
The checker passed it, since the promises then owed no delivery there. Today's checker finds `converged` broken in the record of that run.

The simulator now counts a shared control server as a path, and has one-way cuts. At 8e28fdd, which has that and not the fix,
`go test ./internal/sim -run 'TwoHalves|ShareOnly|WhileFaultsLast'` fails in all seven fixed cases and in all three tests that draw seeds.

Two majorities always share a server, so one hop through a control server is enough. Control servers need not pass anything to each other.

## The options

| | For | Against |
|---|---|---|
| Relay all the time (built: 1a9d7a5) | No threshold to choose | Every announcement goes through every control server once for each peer |
| **Relay while a peer is silent** (c888551) | Costs nothing on a calm fleet | Announcements in the first 250 ms of a cut wait for the next Summary, up to 500 ms |
| A TLS tunnel through the server, as the store has (not built) | The server cannot read or repeat anything | It needs a dial and a handshake after the cut, and again if that server fails. It would be socket code, which the simulator does not run. A control server holds the authority's key, so the tunnel would not keep it out |

The two that were built differ in one constant, because both need the stream of requests, for the reason in the next section.

| `perch bench --hosts 50 --duration 10s --experiment peak`, three runs each, in turn | Reflectors sent, MiB | Control servers, cores | p99 to last host, ms |
|---|--:|--:|--:|
| No relay (8e28fdd) | 3.3, 3.4, 3.6 | 1.06, 1.24, 1.39 | 28.6, 22.3, 14.6 |
| All the time | 4.6, 4.8, 5.0 | 1.14, 1.40, 1.36 | 25.8, 22.1, 13.1 |
| While a peer is silent | 3.6, 3.6, 3.7 | 1.22, 1.31, 1.20 | 10.2, 16.7, 11.9 |

The machine was overloaded by other work (a load average of about 100 on 32 cores), so only the bytes tell the options apart. With `--hosts 4000` the load average was 140 to 330,
and the times say nothing: all three builds, also the one with no relay, had wrong answers in `reflectors-down`.

What a reconnect storm costs was counted instead. On `perch lab up --hosts 4000`, with no VMs, `perch_reflector_detoured_messages_total` did not move in 10 calm seconds.
After `perch lab restart reflectors`, the three took 91, 176 and 159 messages by detour while 4,000 hosts dialled each, and none after that.

## Old news

A Heard has a count, so a plain copy is ignored. But the count starts again with each run of the sender, and a reflector cannot tell which of two runs is the later.
A server that repeated messages from two runs would keep a dead host up for ever, and one that is slowly working through a backlog would deliver old news in perfect order.

So each request carries the asker's clock, each relayed message echoes the latest request, and a message whose echo is 1.5 s old is dropped. No clocks need agree.
With that check taken out, `TestAControlServerCannotKeepADeadHostUpWithOldNews` fails. A server that forges messages is another matter: it could forge the intent as well.

## On a running lab

24 hosts and two reflectors were cut into halves with `perch lab cut`. From the moment of the cut, each host probed a VM of the other half for 8 s. Then a VM was moved across, and a host killed.

| Between the reflectors | Probes lost, before | After | Hosts that reach the moved VM, before and after | Dead host withdrawn in, after |
|---|--:|--:|--:|--:|
| Cut both ways | 4,468 of 6,696 | 0 of 6,648 | 12, 24 | 3.0 s |
| Cut one way | 4,409 of 6,288 | 0 of 6,984 | 12, 24 | 3.1 s |
| Cut, and each lacks a different control server | 5,170 of 7,752 | 0 of 6,648 | 12, 24 | 3.0 s |

In the simulator, 2,000 new seeds each of five tests and 3,000 each of `TestSeeds` and `TestSeedsWithTurnover` passed at f6a8c8e.

## What failed, or was guessed wrong

- The first idea was for each reflector to start relaying when *it* stops hearing the peer. With a one-way cut that is the wrong end: the one that still hears is the one that must
  change its way of sending. So the deaf end asks.
- `TestAHostWhoseKernelHangsHoldsUpNoStop` failed once the new messages had shifted the simulator's random numbers. The test hung a kernel by marking it busy; with seed 8 the kernel was already busy,
  finished its work, and so never hung. The test now waits until the kernel is idle before it hangs it, and checks the same things.
