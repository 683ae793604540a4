# Five ways to reach a stopped VM

The first two were found by reading, and no run had shown either. Each now has a case in `internal/sim/cases_test.go`, written first and seen
to fail (`go test ./internal/sim -run 'JustRestarted|StandIn'`).

## Every reflector has just restarted

A stop at home sends no route. If its host does not hear of it, delivery ends because that host is declared down after 2.5 s.
But a reflector that has just started condemns nobody for 4 s, so a host cut off just then went on getting packets for a second too long.

| Option | For | Against |
|---|---|---|
| Listen for 2.5 s, not 4 | One constant | 4,000 hosts took up to 1.7 s to be current again. Any that took longer would be condemned, which breaks `steady` |
| Condemn early only hosts with a recent stop | Few are at risk | A new reflector does not know which stops are recent, and nearly every host has one in the history |
| Feed every stop at home as a marker | No special case | Gives up what blocks are for |
| **Name the addresses, not the hosts** | To drop packets for a stopped VM is never wrong, so it needs no certainty | A field in `Verdicts`, and a look-up in the table |

Only the last was built; the others were reasoned. From 1.5 s after it is sound until its verdicts are complete, a reflector lists the stops at home on hosts that
nobody hears. After an ordinary restart everyone is heard by then, and the list is empty. It goes to every host with every verdict, just when
the reflector is busiest, so it is cut off at the newest 256. A quarter of the fleet makes that many in about 17 s of peak (calculated).

## A greeting stood in for a marker

The host of a block must take each marker in it, or count as down: once the marker is released it gets the packets again, and would relay
them to where the VM was. But a greeting lists only running VMs, and the answer to it cleared that debt too. Now the answers on a session count
only once the host's cursor has passed the last marker in its block.

Mending that showed a second hole: a host ignored an assignment that another session's greeting had passed, markers included, and
answered it all the same. It now takes a marker however far its list has come.

**What failed.** The first test cut the host 2 ms after its greeting, and passed on the broken code, because the feed was quicker than that.
The first fix kept a session's *last* answer and not its highest; the simulator, which repeats old messages, had a live host condemned at seed 27.

## A third: a reflector that catches up

This one a run found. `shrinking-island` had passed every time before; at `bbe0c86` it broke `converged` twice, just after its heal, with packets
delivered to VMs that had stopped 3 and 13 s earlier. The logic was old, and the timing new.

A host has 2.5 s to let go of a VM, counted from when *that reflector* heard of the stop. So a reflector that restarted, or regained the control servers,
gave the host a fresh 2.5 s for a stop that was long overdue elsewhere. Meanwhile it called the host up, and one "up" outvotes any "down".

The first idea was to distrust a peer that is behind the image just loaded. That covers a restart only. Three cases in the simulator
(`-run Revive`) all failed: a restart, a heal, and the host's own reflector being healed. So the rule is general. For half a second after a reflector regains
the control servers, what it learns is old news, and is due at once. Alone that would condemn every host for the time of one answer, so the reflector also
begins its 4 s of listening anew. And it no longer counts as informed before it has an intent.

The price: for 4 s after the control servers return from an outage, no host is newly declared down, and `/readyz` of a reflector says "not yet".

## A fourth, and holes

A check from outside found one more, and that this price broke `withdrawn`. [Holes](outside-check.md) replaced the first fix and most of the third.

## A stop that nobody can name

Seed 10899 of `TestPortsAppearWhileFaultsLast` found it, and for a while [the simulator passed over it](checker-corrections.md#a-fourth-reading). A host is cut off for longer than the history, so a
reflector that restarts has no hole for its stopped VM. Only "that host is down" keeps packets away, and for 4 s that reflector does not say so. Written out as cases (`internal/sim/horizon_test.go`), it was five faults, and each failed:
a stale reflector brings the host back when the informed one restarts, or dies, or when it is healed itself; and a sender that was cut off too never held the host down, with or without a stale reflector.

| Option | For | Against |
|---|---|---|
| A host drops whom a stale reflector revived, once an informed one speaks | Passes seed 10899 | Delivers until then, and does nothing for a sender that never held the host down |
| A new reflector condemns whoever has not answered it after a short wait | One rule | Breaks `steady` for hosts that take 2 to 3 s to redial. It cannot tell them from those that are cut off |
| **The sender decides, since it knows what it has missed** | A host that missed nothing drops nobody early | Two more fields in the list of holes |

The first was tried, the second reasoned, and the third built (`speaker/belief.go`). A host remembers its *horizon*: how far some reflector cannot name holes. A reflector that has not come that far may keep a
host up, but not bring one back. And a host that has itself missed changes from before a reflector's history is *blind*: after 1.5 s it keeps only the hosts that have answered a reflector that knows.

**What failed.** The first version passed every old test, but not the case of the healed reflector. That one takes an image while it is judging, and gives each host 2.5 s to answer, in which it called the host up.
It now names those hosts as unsure. The first version also let more than 256 holes make a host blind. By reading, that drops slow hosts after an ordinary restart under load, so an overflow now only moves the horizon. A case holds it to that.

The second version was landed after 1,500 seeds of each test, and seed 2517 of `TestSeeds` then broke `steady`. A host that had been in touch half a second before was blind, by a history that the simulator had cut short, and dropped
a slow one. A restore does the same. So only a host that was out of touch for 3 s stops waiting after 1.5 s. With that alone seed 10899 failed again, so a blind host also drops at once whom only an uninformed reflector has brought back: the first option.

The third version met more seeds, and 8 were found to fail at `300d12a`. Seven broke `steady`, and all for one reason: the 1.5 s ran on the *host's* clock. The reflector had been frozen for half of them or more
(`TestSeeds` 26682, 33952; `TestSeedsWithPorts` 16334; `TestSeedsWithTurnover` 77781), or had only just taken a second image (`TestSeeds` 83038; `TestSeedsWithTurnover` 36532), or had a cold feed and so called nobody up (`TestSeeds` 58624).
In the eighth (`TestPortsAppearWhileFaultsLast` 27217) a host that had been in touch waited 4 s for complete verdicts, and reached a stopped VM meanwhile.

So the reflector now says when hosts have had their time (`relay/poll.go`), and all blind hosts go by that, in touch or not. A change in the messages changes what a seed plays, so the four ways are cases in
`internal/sim/poll_test.go`, and each fails at `300d12a`. The first try had one limit, 2 s from the image. The case of the freeze failed at seed 21, with a host that was slow to redial, and by calculation 2 s is too *long*
for a reflector that needs 1.2 s to redial the control servers. So there are two: 2.5 s to dial, and 1.5 s to answer.

**The price.** A host that is blind cannot reach one that takes longer than that, until it has answered. After a restore that limit was 4 s. A feed that stays cold for long still delays the drop. That holds even if it was the reflectors that were away, for a whole history. And a reflector with no intent at all brings back no host, once there is a horizon.
