# Waits that add up

`perch check --scenario random --duration 2m --hosts 200` failed at `497d52e` with two seeds of six. We suspected that day's rules for dialling.
Neither failure came from them. Reading them afterwards found two more faults, which did.

## Seed 319: a feed that stayed cold, again

All reflectors had been dead. One started while a third of the hosts were cut off, and the hosts that reached it were still stale 3 s later. After 4 s it called some of them down,
as a host cannot take a marker without a feed.

A reflector that starts put its feed off by 250 ms whenever fewer routes were owed than before. [The first mend](outside-check.md#a-restarted-reflector-fed-nobody-for-35-s) ended that at one route in eight.
But a third is more than an eighth, and under load the count falls all the time. So the wait had no bound. Now it ends 1.5 s after the image, whoever is missing.
At 4,000 hosts the feed had begun after 1.4 s, so that case should be as it was. A larger share in place of the eighth would only have moved the failure to a larger cut.

## Seed 320: a dead host, 3 s after a heal

All hosts were cut from all reflectors, and one died. The reflectors called them all down, then lost the control majority, and so were not sound. After the heal they listened for 4 s, where
a host that reconnects has 3. We had listed that as a limit, but the promise has no such exception.

| Option | Against |
|---|---|
| Listen for 2.5 s, always | A reflector that restarts would condemn the stragglers of a large fleet, which no fault has touched |
| A host that was away takes any verdict as complete | It cannot tell a cut from the loss of every reflector |
| **Stop listening after 1.5 s, if all that are missing had been called down before** | Does nothing for a reflector that has just started or thawed |

The last condemns only those that the reflector would have gone on condemning, had it stayed sound. Most of what it left was [mended later](down-before.md).

## Two sums, found by reading

- A dial may come 1.2 s after a heal. If a frozen reflector answers it, the others wait 750 ms, and only then did the host's 1.5 s of patience begin: 3.45 s before it would believe in a death.
  The 750 ms now come out of the patience. That makes 2.7 s, as before there was such a wait. A keepalive must then come for the host to act, so the very worst case can still be 0.2 s late.
- A host that is well fed backed off from a frozen reflector for up to 4.7 s. One that thaws has 3 s to serve, and needs that host's own word if it is cut from its peers.
  A handshake that times out now earns 1.5 s at most, which makes 2.2. A reflector that says it is busy still gets [its 8 s](reconnect-storm.md).

## Tests

`perch check --hosts 40 --scenario NAME`, once each:

| Scenario | At `300d12a` | Mended |
|---|---|---|
| `third-absent` | `converged` 261, `steady` 48, `caught-up` 261 | No violation |
| `fleet-returns-leaderless` | `withdrawn` 141 | No violation |

Each of the four also has a Go test that was seen to fail. None of this was run at 4,000 hosts.
The simulator had missed the second because its stopwatch asks for 10 s of *unbroken* soundness. It has no back-off and no wait between dials, so it cannot see the last two.
