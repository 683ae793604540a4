# The table rule: a cursor, and a layer on top

**Problem.** A host hears from up to five reflectors, any of which may lag, restart or repeat itself, and it must
never go back. It also learns some things early: its own VMs, and the route on which to relay.

**Options.**

1. *One table, with the highest seq winning for each address.* A removal then needs a tombstone, and two hosts at
   the same cursor have different tables, so digests prove nothing.
2. *The table exactly at the cursor, and a small map of what is ahead.* One more look-up for a packet. No tombstones,
   since nothing at or below the cursor is accepted. Equal cursors mean equal digests.

We took the second, by reasoning. The layer later carried [overtaking](overtaking.md) with no change to the host.

**An update is one frame.** We first meant to stream a long catch-up in pieces. But it has each address once, so half
of it leaves routes beyond the cursor; after a switch to a lagging reflector an older route could then undo a removal.

**Make before break.** In the starting design the old host drops the VM, and takes the new route, when the assignment
comes. That sends packets to a host that has not announced, and loses those that arrive before it has. Here the old
host delivers until the reflector has the announcement, and then gets the route ahead of everyone else.
`perch bench --hosts 4000 --aged --experiment moves --duration 6s` lost 0 of 6,000 probes over 22 moves. The price:
for that millisecond or so the old copy of the VM gets the packets.

**Owed routes are asked for, not remembered.** A reflector that restarts has every exception owed until hosts announce
again. To feed those announcements would be the resync storm: 70,000 routes to 4,000 hosts that have them already.
To remember what each session is owed would be as large. So a reflector feeds a late announcement only for a change
that it saw happen, and a host that is still owed something asks every reflector with its keepalive.

**Peers exchange what is missing, not what they have.** Both follow the same intent, so "all is announced up to seq N,
but for these" stands for a whole table. The trap: a VM that had moved on by N is in neither list. Reading its absence
as an announcement sent traffic to a host that never announced; that slip is planted as `trust-any-summary`, and the
simulator finds it.

**A restarted reflector gets the history with the intent.** Without it no host could resume from a cursor after all
reflectors had been down, and each would need a snapshot.

**Wrong guess.** That the simulator would find bugs in this rule. Its first 10,000 seeds passed, which is why bugs
were planted to show that it can fail. The real ones were in liveness and under overload, where it did not look
([routing-review.md](routing-review.md), [overload-collapse.md](overload-collapse.md)).
