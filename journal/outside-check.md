# What a check from outside found

Someone who had written none of Perch recorded requests and probes under random faults at `a2307b3`, with a recorder of their own, and judged them against
[the promises](../docs/promises.md). Our 49 scenarios and 300,000 seeds had passed. This entry has seven of the findings. Each got a test, which was seen to fail.

## A stopped VM got packets after 3 s

41 probes in 3 incidents, at 4,000 hosts. Each time a VM stopped at home on a host that was frozen or cut off, and reflectors were lost in the next 3 s.
A stop at home sends no route, so delivery ended only when the host went down, after 2.5 s. But one "up" outvotes any "down", and the last word of a lost reflector
stands for 2 s. It was [the fourth bug](stopped-vms.md) of its family, and all had one cause: the deadline needed *every* reflector to agree in time.

| Option | For | Against |
|---|---|---|
| Ignore a peer that has gone quiet | Small | A fifth patch; and a frozen reflector's own verdict still stands on each host |
| Feed every stop at home as a marker | No special case | Gives up what blocks are for |
| Hosts drop what any live session lists | Needs one reflector | A stale one hides a new VM at that address, and a restarted one forgets |
| **Holes, which one word opens and one word closes for good** | Needs one reflector, and no verdict | Two fields in each keepalive, and a list on each host |

Only the last was built. A stop at home that its host has not confirmed in 1 s is a **hole**, and rides on the next keepalive to every host. It wakes nobody, so a slow fleet
is not made slower. A reflector leaves a stop out only when the host has confirmed it, to it or to a peer. That stays true, so a host keeps one number, how far any
reflector has checked, and ignores older news. That replaced the list in `Verdicts`, its timer, and the rule by which hosts kept it.

**What failed.** At first any omission closed a hole. An old case failed at seed 16: a restarted reflector whose history lacked the stop closed what another had opened. Such a reflector now says where its
history begins.

At first a hole also closed when its host was given the address again. We took that for rare, wrote it down as a limit, and landed it (`92aedc8`). The new scenario broke `converged` with it on its first run:
a start takes the address that a stop has just freed, and the *old* VM got the packets. The simulator had looked only at addresses with no VM; once it asked which VM got a packet, 10 of 82 seeds failed.
Now only a confirmation closes a hole, and peers pass those on. Seeds 8 and 299 then failed, with a marker released seconds after its stop, so a marker that the block's host has not taken is a hole too.

**What stays.** The 2.5 s rule, for a host that is stuck behind a lagging reflector, and for more than 256 holes (until [those spilled](spilled-holes.md)).

## A thawed host sent to dead ones for 4.6 s

It has 3 s. The reflectors had lost the control majority for 1 s, and so listened anew for 4 s, although they had heard most hosts throughout. That was the price of the third fix for stopped VMs,
and we had listed it as a limit, but the promise has no such exception. Holes do that job now, so the rule is gone: a reflector listens only after it was not sound.

## One cut link gave 504s

32 writes through a follower, whose link to the leader was cut. We learnt a write's fate from the log: its entry turns up, or a later term does. But the detour kept the leader in office, so neither came.

To send the entry again is not safe, as the first copy may still arrive. To have the leader remember every outcome needs a rule for forgetting. So the follower asks for a **fence**: the leader takes
that attempt no more, and commits an empty entry. If the follower gets to that without seeing its own, the attempt is void, and it makes another. The leader keeps one number for each server.

## `wait=converged` answered early

A server that had just restarted passed a write on before it had read its own log. It knew of no host, so every host had the change. It now waits until it has the write itself.
`TestARestartedServerWaitsForEveryHostsReport` has the disk, the verdicts and the reports come in five orders.

## A third of the fleet took 4.7 s to catch up

It has 3 s. We guessed at the rules: backlogs in line, owed routes, being heard only with a current cursor. The hosts' logs said otherwise: 2 s after the heal, two reflectors ended some 2,800
*standing* sessions as silent. A build that logged the reflector's loop five times a second showed why. The handshakes of those who returned left its thread short of processor time, so a tick took
200 to 1,000 ms. A late tick has every host to write to, and was followed by only 128 of their messages, with 16,384 queued. The poller also stood still for a whole turn at each frame above 1 KB.

Each step is one run of `perch check --hosts 4000 --scenario third-isolated`, on a machine that others were using, most of all during the first:

| Build | `converged` broken | All hosts up, after the heal |
|---|--:|--:|
| Handshakes take turns, and hosts back off | 54,856 | not within 5 s |
| And they slow down while the reflector lags; it reads what is queued before its next tick (**arrears**); large frames share 8 MiB | 41 | over 3.5 s |
| And a host that is fed says so in its hello, and yields; one that is not tries one reflector at a time | 0 | 1.4 s |

The second step ended the false silence, but it slowed all handshakes alike, and most of those were for standbys that nobody needed yet.

**What failed.** With that, the outside check's run passed but for one probe: a host that thawed just before the heal sent to a dead one 3.08 s later. The logs fit two faults of our own making, and we mended both.
Only one reflector had listened for long enough to say who was down, and the host may have yielded its turn there. So one that has had no such word for 5 s no longer counts as fed.
And the reflector that had thawed took all who found it for a crowd (see below), and the stragglers for a second one.

## Hosts dropped routes as a cut healed

All hosts had been cut from all reflectors, and had kept their routes. The first to return waited 1.5 s for the others, and then believed them down: 361 probes.

| Option | Against |
|---|---|
| A longer patience | A host counts from its own return, which may be 1.2 s after the heal, and must lose a dead host within 3 s of that |
| No verdicts while hosts stream back | Delays the news of a death for those who never left, and hosts that flap could delay it for good |
| **The reflector tells those who were lost together how long to wait** | One flag in the keepalive |

Of 32 hosts or more, the first is back just as the cut heals. So the reflector knows the time that no host does, and the whole **crowd** waits until 2.5 s after it. That is still a race, but no rule can
do without one: a host that died behind the cut looks like one that is slow. In `fleet-returns` all 4,000 were up after 1.9 s.

**What failed.** At first the flag could only lengthen a host's patience. The new case failed at seed 7: a latecomer's own 1.5 s ran past the 3 s. The flag now ends it too.

## A restarted reflector fed nobody for 3.5 s

With the storm gone, another seed showed what it had hidden. All reflectors had been dead, and the first to return had nearly every host within 1.8 s, but routes stayed stale for up to 4.5 s: 2,114 probes.
A reflector that starts waits to feed until announcements have stopped for 250 ms, and among 4,000 hosts under load there is always one more. That is how we read the record; the reflector did not log it.
It now stops putting that off once seven routes in eight are announced. In one instrumented run of the same faults it fed after 1.4 s. The test is `TestATrickleOfAnnouncementsDoesNotKeepTheFeedCold`.

## The outside check, run again

At 4,000 hosts for 180 s, with the two seeds that these three findings came from or hid in. The machine was quieter for the later runs.

| Build | Seed 7006 | Seed 7003 |
|---|---|---|
| Crowds, arrears, standbys yield | **Failed**: `withdrawn`, 1 probe | **Failed**: the cold feed |
| And the two mends for that probe | No violation | Not run |
| And no wait for stragglers | Not run | No violation |

## Why we missed them

| Finding | Our checks | Now |
|---|---|---|
| Stopped VM, thawed host | The simulator judged deadlines only after the faults had stood still for seconds. A scenario has one story, and `random` overlaps them only by chance. So a fault seldom fell *inside* the deadline of another | `TestDeadlinesHoldWhileFaultsKeepComing`; `stop-and-reflectors-lost`, `thaw-and-majority-lost` |
| 504s | The store's test of one cut link retried until a write got through. `leader-cut` cuts the leader from all its followers, which ends its term | `TestWritesInFlightSurviveTheCutOfOneLink`; `follower-cut` |
| Slow heal | The simulator has no processor to run short of, and `mass-heal` had no reflector that returned with the hosts | `third-parted` and `third-isolated`, at 4,000 hosts. `TestAThirdOfTheFleetCatchesUpTogetherWithItsReflector` tries only the rules, which were not at fault |
| Routes dropped | Six simulated hosts, or 200 real ones, are all back within 1.5 s | `TestTheFirstHostsBackFromACutKeepTheirRoutesToTheLast`; `fleet-returns` |
| Early answer | The simulator's control server was given the hosts at its start, with a comment that the real one waits for them. It did not | The test above |

The new simulator test keeps a stopwatch on each condition of the two promises, and judges about ten times a second. Its first version drew faults evenly, and passed 1,000 seeds **on the broken code**:
a host that is lost is down within 3 s, so chance seldom puts a stop and a second fault there. It now stops a VM as it hits the host, and hits servers just after that fault begins and as it ends.
On the broken code, 10 seeds up to 678 fail, 9 for a stopped VM and 1 for a dead host (`go test ./internal/sim -run KeepComing -seeds 1500`, which stops at 10).
The scenarios fail there too, at 24 hosts: `follower-cut` with 326 violations, `thaw-and-majority-lost` with 505, and `stop-and-reflectors-lost` with 2.

With the fixes, 10,000 seeds of each of the simulator's six random tests passed (`go test ./internal/sim -seeds 10000`), and so did the three scenarios at 24 hosts. None of that was at 4,000 hosts.
A stop that is [older than a restarted reflector's history](checker-corrections.md#a-fourth-reading) gets no new hole. That fault was [mended later](stopped-vms.md#a-stop-that-nobody-can-name).
