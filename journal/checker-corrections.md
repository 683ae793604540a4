# Corrections to the checker

A failing fault test is fixed in the system. When the check itself was wrong, it is replaced by one as strict,
and listed here for someone else to review. Changes that only made it stricter are listed too, with the bugs
that they find.

## After a failure: to be reviewed

**1. The 5 s of an answer count from when the request left the client.** `overload` with 32,768 writers had 37
answers later than 5 s, on a machine with a load average of 200 to 300. The time ran from the call, so it
included any wait in the checker's own HTTP client for a connection or a stream. An attempt now records when
it was written (`queued`), and the server's 5 s start there. The limit is the same. The client waits 10 s in
place of 6, and may open 128 connections to a server in place of 64. That record cannot say whose the delay was.
Linearizability and every other check still use the time of the call.

**2. `overload` floods until it is turned away.** A version that stopped at 8,192 writers got no 429, and failed
as "did not go as planned". The flood now grows to 32,768 writers; a small machine stops at 1,024 a core, once
it has seen a 429.

**3. All the control servers together owe writes.** `random --seed 1` failed because `available` was never put
to the test. In the judge, restarted servers waited for a reflector that had lost its disk, and it for them, so
writes were never owed again. The design says that every server answering is enough. With that rule the same
record has 21,281 checks of `available`, and no violation.

**4. An If-Match that held is evidence of a placement.** `random --seed 5 --duration 30m` had two violations of
`no-revert`: two hosts had "no route" by seq 294644, which the judge's history lacked. A start had been sent to a
frozen server, its retry elsewhere got 409, and the frozen one saved it on waking, as an unknown write may be.
The replayer learnt the seq by a read that the record does not get, and stopped the VM with `If-Match: "294644"`,
which held. The judge now enters such a placement, if an unanswered write can have made it, and holds hosts to it
like any other. The hosts were right. The same record was judged again; the run was not repeated.

**A start on an address that the tenant cannot have is not a valid write.** A hand-written trace started a VM on
10.9.0.6 in a 10.0.0.0/29. The API rightly said 422, and the judge called that a violation of `available`. The record
now has each tenant's CIDR, and that refusal is excused only if the address is outside it, or its first or last.
No scenario sends such a write.

**A trace may end with the servers down.** One that ended by killing every control server and reflector kept
`perch check` retrying its last writes for two minutes, and nobody was left to read the VMs back from. If no server
answers a read for 5 s after a trace, the checker now brings them back, and records that like any fault. The judge is
unchanged, and so are the scenarios and every trace that leaves a server answering.

## Short of the promise's words, from the start: to be reviewed

- `available` is not demanded when it would rest on a reflector that lost its disk and has had no leader to
  refill it. No safe design can tell that case from a loss of writes. docs/promises.md names it as a limit.
- `available` allows 3 s after any change among the control servers, for an election.

## Failures that were not Perch's, and changed nothing

In the first run of all scenarios, `move-twice` and `moved-then-stopped` failed: three hosts ended with "failed
to create new OS thread", at the second in which a 4,000-host lab used up the machine's process ids. They were
run again as they were. A report now names nodes that died before it tells its stories.

## Only stricter

"Before" is the system at e26ea8e, with the new checker, and `--hosts 40 --rate 100`.

| Change | Before, it finds |
|---|---|
| No connected host may reach a VM 3 s after its stop, even if the VM's own host is not connected | `island`, `shrinking-island`: 2 each. A healed host was sent packets before it had dropped its stopped VMs |
| New scenario `stuck-behind` | 56 of `converged`. A host that heard only a lagging reflector stayed up, and delivered to a stopped VM |
| `crash-and-reflector-restart` goes on restarting reflectors past the deadline | 346 of `withdrawn`. The dead host stayed up |
| `island` has deaths and a reflector's restart, and `shrinking-island` is new. `static` also forbids taking back a withdrawn route | Nothing more, although a reading of that code found a breach of `static` on islands |
| `overload` floods 128 tenants, not one | |
| Only a cut or a pause makes a check count for `caught-up`, so that a lost majority cannot stand in for one | |
| `full-disk` makes room without restarting the servers, and they must answer, and not panic, while it is full | |
