# A checker that knows only the outside

**Problem.** The promises have conditions ("connected", "sound", "owed"), and the system has its own beliefs
about the same things. A checker that asks the system who is up excuses every false verdict. One that shares
its author's picture of the code shares the blind spots too.

**Choice.** `perch check` was written from the documents, without reading the implementation. It has two
halves that meet only in a saved record. The runner may believe what it likes, since it only aims. The judge
takes what was owed from the faults, and what was true from the API's answers. So a record can be judged again
by stricter rules, or with faults that others applied.

## Decisions

**Every time is an interval.** While a fault is being applied, the states before and after are both possible.
One function, `surely(a, b, condition)`, asks whether a condition held in every state possible in a span, and
each promise's condition is a line or two on top of it. Clock error just widens the intervals. The alternative,
a fixed margin on each deadline, is too wide for a kill and too narrow for restarting 1,000 hosts.

**Porcupine for each VM, and sweeps for the rest.** One model of the whole cluster would be one search over half
a million operations. Each VM's requests are searched alone. What spans VMs needs no search, because seqs give
the order: each is used once, they agree with real time, and an address changes hands only after a stop.
Attempts with one key are one operation, from the first that was not refused to the first 2xx.

**`no-revert` without knowing the blocks.** A report that used a block has no seq. The judge asks which points
in the address's history could explain it (the VM was at that host, or stopped there, or was released), and
gives each report the earliest point that is not before the last one's. Earliest leaves most room for the next,
so if that fails, every choice does. It needs no copy of the rule that cuts a CIDR into shares.

**Aim, since sampling is thin.** 4,000 hosts and 120,000 addresses are 480 million pairs, and we probe a few
thousand a second. Random probes would almost never ask one host about one address twice, and `no-revert` needs
just that. So each address has one watcher for life, and a host that a fault hit is asked again what it was
asked before.

**A loop has to be built.** Routes only lead to hosts with newer knowledge, so load alone makes no loop, and
"relay without limit" would pass. `stale-relays` leaves a chain of old tables. `marker-released` makes two
tables point at each other: in one run 462 probes went from one to the other and were dropped there. The judge
also fails any second relay.

**Stream the probes, hold the API's history.** For 6 minutes of the random mix at 200 hosts (530,000 requests,
2.1 million probes), `perch check --judge` took 21 s and 476 MiB. For 23 minutes (2.1 million and 7.5 million) it
took 79 s and 1.8 GiB, on two cores, and recording them took 387 MiB. Judging grows with the length of the run.

## What we guessed wrong

- We excused delivery to a stopped VM whenever its own host was not connected. That hid two real bugs.
- The first overload scenario flooded one tenant, got its 429s from that tenant's own limit at 512 writers, and
  proved nothing about the cluster.
- 40 of the first 43 scenarios passed at once, and the other three failed for reasons outside Perch. Then a
  reading of the code found bugs that they had missed. A green first run said more about the scenarios than about
  the system. [checker-corrections.md](checker-corrections.md) lists what changed.
