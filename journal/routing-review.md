# A review of routing, by someone who had not written it

The simulator and `perch check` both passed. But the simulator healed every fault before it judged
convergence, had three reflectors, and did not check `static`. So the code was read against the letter of each
promise, and each suspicion was first made to fail: in `sim/cases_test.go` if it needs a rare schedule, or in
`TestPromisesHoldWhileFaultsLast`, which has 1 to 5 reflectors and judges with the cuts still in force.

## A stopped VM went on getting packets

A stop at home sends no route; the VM's host is trusted to stop it. Let that host reach only a reflector that is
cut from the control servers. It never hears of the stop, the reflector vouches for it, and every connected host
sends to its block. The packet is delivered for as long as the cut lasts. A host cut from *all* reflectors broke the
promise too, though narrowly: its hold time is 3 s, and so is the deadline.

    host-2 is connected, but a packet for address 4+1 goes [2 1], and ends in {Result:delivered Seq:21}

Now a host that has not let go of a VM after 2.5 s is down, whatever is left of its hold time (`liveness/debts.go`).
A peer can speak for it only if the peer has that change. And a host that has the verdict of a reflector with a
control majority ignores those without one.

The first fix sent hosts the set of overdue hosts instead, to overrule as little as possible. It passed. But the set
changes with each VM that is moved off a dead host, and each change is a message to the whole fleet. It was
replaced by one bit.

## A host on an island changed its mind

`static` says that a host with no sound reflector forwards as it last did. After an earlier partial cut, it did not:

    cut off, host-1 went from [3 6 5 0 4 4 4 0 0 6 3 ...] to [3 6 0 0 4 4 4 0 0 6 3 ...]

Two races were closed together. The keepalives of the island's own reflector made the host revise its beliefs while
its other sessions timed out one by one, so it kept the verdict of whichever lasted longest. Now only a sound
reflector prompts that. And a peer's word expired after 1.5 s, just when the reflector finds itself unsound, so it
could condemn first. A peer's word now lasts 2 s.

## A dead host stayed up while reflectors kept restarting

A reflector must listen for 4 s before it says "down". Restart each every 3.5 s, and none ever does, although a sound
one is running nearly all the time (`TestADeadHostGoesThoughReflectorsKeepRestarting`). A shorter wait would endanger
`steady` in a storm of handshakes. So the host adds up the time, across sessions, in which a sound reflector hears
half of the hosts or more but not this one, and believes it down after 5 s.

## Two costs that grew with the length of a cut

`go test ./internal/relay -run xx -bench . -benchtime 1x`, on a busy machine:

| Under the reflector's one lock | Before | After |
|---|--:|--:|
| 1,333 hosts return after 90,000 changes, while changes go on | 4,272 ms | 22 ms |
| One peer's summary, at a reflector that holds 131,072 early announcements | 15 ms | 0.009 ms |

Updates were cached until the next change, which at the peak is 3 ms, so every few hosts walked the whole history.
Now those that are far behind share an update for a second (since made general, as `relay/spans.go`). The bytes still go to each.
The summary sorted all that was held, and with five reflectors a summary comes by many paths.

## A slowed round spun

One of 3,000 unhealed seeds never ended. A round was due after one millisecond, but in a small fleet that has been
slowed down one visit costs more than that. The timer then fired again and again with nothing to do: a busy core in
the daemon, and a clock that stands still in the simulator (`TestARoundIsDueOnlyWhenItCanVisit`).

## Left as it is

These were reasoned, not run.

- If every reflector has just restarted, none says "down" for 4 s. A host that is cut off at the same time can
  deliver to a VM that was stopped at home for that long, and the promise is 3 s.
- Summaries are flooded without removing copies. That costs only while thousands of routes are owed.
- A reflector that is not sound, but reaches one current control server, goes on feeding its hosts. Their tables
  then move forward, which `static` read strictly does not allow, and which does no harm.

## Later: a seventh, found by 100,000 seeds

About one seed in 4,000 of `TestPromisesHoldWhileFaultsLast` failed (1584, 4302, 8283 and others, at `02ecbfd`); the usual
few hundred never had. A VM moves away from home and stops, while both its first host and its last hear only a reflector
that is cut from the control servers. The last host is declared down for not letting go, and the marker drops packets. But
once the marker is released, packets go to the block's host, which was still up, and which relayed them to the stopped VM.
In production that takes a ten-minute partial cut.

Options: relay only for a few seconds after a VM has left; release a marker only when every host has it; or have the
block's host take each marker as an assignment, and be down if it does not. We took the last. It uses the rule that was
there already, needs no clock in the table, and costs one message for each stop away from home.
`TestAReleasedAddressDoesNotLeadBackToAStoppedVM` fails without it.

**And an eighth.** With that fix one seed of 100,000 failed, 10658, on `static`. A host was cut off together with one reflector.
That reflector lost the control servers 50 ms before it knew itself unsound. In between, its message made the host weigh the
verdicts again, and a dead session's old one, which was informed and lacked a live host, now overruled it. A host now revises its
beliefs only when it hears a reflector whose word counts.
