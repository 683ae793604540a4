# One server kept its disk, and a majority that waits

An outside check lost 240 confirmed writes although one control server still had them, and found hosts without confirmed changes for as long as a restarted majority waited.
Now a reflector notices that its disk is a copy, and each control server records how much of its log is committed, applies that while it waits, and follows no leader that lacks it.
In the scenario `saved-while-no-reflector-hears`, violations of `converged` went from 3,389 to 0.

## A copied witness

A and B confirm writes while C is cut off. A dies, B goes back to a snapshot of its file system, and the reflectors restart from copied files. B believed them, and B and C elected a leader without the writes.

[Earlier](copied-disks.md#options) we had decided against a stamp on reflectors, because servers with intact disks would wait for a copied one. `available` has since gained its exception for a reflector that lost its disk.
A copied witness now gives the same answer as an emptied one, plus a mark that was true once. So it makes servers wait in exactly the cases in which an emptied one does.

The model now lets a witness go back to a copy while servers go back without a trace. It finds nothing wrong, and with the rule left out it does
(`go test ./internal/guard -v -run 'EveryRule/let_a_witness_whose'`). `TestACopiedWitnessDoesNotVouchForATracelessDisk` failed before.

## When nothing can tell

If the reflectors go back to snapshots too, B and C [must carry on](copied-disks.md#what-cannot-be-told-apart) until a host halts them. When A returned, Raft cut its log back to theirs.
Raft forgets its commit index at a restart, so A could not tell confirmed entries from the ordinary unconfirmed end of a log.

| Option | Outcome |
|---|---|
| A follows no leader that says it has halted | Not built. A may return before the halt, and a server with an ordinary unconfirmed entry would stay out too |
| Each entry carries the commit index | Not built. It costs no extra write, but the last writes before a pause need one more entry, whose `fdatasync` the next write would wait for |
| **A file with the last applied entry, written in the background** | Chosen. A refuses a leader whose log contradicts it, and says so |
| A takes the lead, and so ends the halt by itself | Not built. If hosts were late, B and C have confirmed writes too, and only an operator may give up one history. With existing commands it takes [three steps](../docs/rollback.md#one-server-kept-its-disk) |

Two more rules were needed.

- **The two histories can use the same term.** If C was the leader, A and B elected one in the next term, and later B and C do so again. Raft then takes different entries to be the same.
  So a server whose survey rests on a restarted witness skips a random number of terms, at least 1,024. With that line left out, `TestTheLastServerWithAConfirmedWriteKeepsIt/after_an_election` fails.
- **The record can trail the log,** and a leader's snapshot does not show which entries it was made of. So before a leader of such a skipped term replaces any of a log, the log is copied to `set-aside/`.

**A false 503.** C had passed a write to A before the cut. When C's log began a later term without it, C concluded that it was not saved, tried again, and reported that the second try was refused.
That conclusion holds only if no disk went back. Such a write is still tried again, but any failure is now answered with 504, and so is any answer from a halted cluster.

**Writes on the older history.** Only a server that had just started waited for the hosts' word. If C never restarted, it confirmed writes from the election until a host's claim reached the log.
Now a server that sees skipped terms repeats its start-up check, and holds back the answers to requests that were open (`TestAServerThatNeverRestartedWaitsForTheHostsToo`).
The first version still failed that test: the store sent an open write to the new leader, where it took the seq of a lost one in the same branch, so the hosts' claim looked true. It no longer does.

**Mended [later](hidden-rollbacks.md).** The same could happen if C was the leader, and the unconfirmed end of its own log has at least as many changes as were lost. The hosts then saw no rollback.

## Changes that no reflector has heard

All three servers confirm writes while cut from the reflectors, and are killed. Two restart while a reflector is dead, so they wait, and they used to apply nothing meanwhile.
Now a waiting server applies its log as far as its record goes, and the reflectors get those changes in the usual way.

The record is written as soon as entries are applied, and synced every 0.5 s. No write waits for that while a reflector can be reached. While none can,
an answer waits up to 200 ms for a majority to sync its record.

| `perch check --scenario saved-while-no-reflector-hears` | `converged` | `steady` | `caught-up` |
|---|--:|--:|--:|
| Before | 3,389 | 2,117 | 3,389 |
| After | 0 | 0 | 0 |

A calm write took 1.78 to 2.51 ms before and 1.77 to 2.19 ms after: the medians of six alternating runs each, on a busy machine that would hide a small difference
(`go test ./internal/store -run xxx -bench 'Write/servers=3/dead=0' -benchtime 2000x`).

### What no design can give

In both cases A and B confirm a write with reflector R, while C and the other reflectors are cut off. A and R die, the cuts heal, and B restarts. Another reflector now reaches B and C, so its hosts count as connected.

1. **B's disk is empty or old.** No running node has the change. `available` owed the write, so it could not have been refused.
2. **B was the leader, kept its disk, and lost power just after it answered.** It finds the entry, and no record of the commit. It would find the same if it had lost power before A got the entry.
   If it gives hosts the change in that second run, and dies again, A and C elect a leader without it, and hosts hold a change that never happened.
   Only a second `fdatasync` before every answer tells the runs apart, and calm writes would pay for it.

So the strictest promise that Perch keeps is: *while a control majority has to wait, `converged` holds for each change that a running reflector has, or that a server of that majority with an intact disk has recorded as committed.*
A server records a change just after it applies it. It loses the record only in a loss of power within 0.5 s, and not even then if the answering server had already found every reflector unreachable, which takes it about 0.7 s.

A second reader found that only the first case is a counter-example. The second is a matter of cost, and needs no loss of power if B was a follower that A never told of the commit.
The wording that Perch should keep is: *`converged` holds unless every server that stored the change is away or has lost its disk.* It did not then: see [commit-record.md](commit-record.md), which replaces this section's rule.

## Wrong guesses

- The first version let any waiting server apply its log. A founder that had carried on apart then applied entries that it had to give up, and stopped (`TestAFounderThatStrayedDropsItsLogEvenAfterARestart`).
  A server now applies nothing if its log ends where it was alone and the cluster has grown, if a later epoch has begun, or if its disk is a copy.
- The first attempt to repeat the second fault passed on the old code: every cut in it was shorter than the 1.5 s after which a session ends.
