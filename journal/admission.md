# Admission: pace by what hosts confirm

**Problem.** The log takes writes faster than a fleet can, and an acknowledged write must converge in 3 s. And one tenant's
flood must not double the others' p99.

**Choice.** A window, as in TCP: no more changes may be unconfirmed than nine in ten hosts confirmed in the last 1.5 s.
A fixed rate would suit one fleet on one network. Each server counts tenants' rates from the log that it applies, so all
three agree without a message, and a flood through all of them gets no more than through one.

**What failed.** The runs are single ones, on a machine shared with other work. They show directions, not results.

1. *An idle fleet was trusted with 16,000 changes.* In `TestAdmission`'s model, a fleet that takes 3,000 a second then
   made a change wait 3.8 s. With 6,000 it is 1.5 s. That alone slowed the climb to 30,000 a second, and failed another case,
   because the model had left out that hosts are asked to confirm at once when the window is half full. The model now has
   that, with its limits unchanged. [A review](checker-corrections.md#the-review) brought the old model back beside it.
2. *Refusing at once.* A client that ignores `Retry-After` made the servers parse 216,000 ops a second only to refuse
   them. A request now waits up to 150 ms for room, which cut that to 27,375.
3. *Limiting the rate but not the burst.* Changes are fed in order, so others still queued behind each admitted batch.
   A dominant tenant's batch now goes in slices of 20 ops.
4. *Counting only hosts that are up and heard.* When overload cost a server its reflectors, or most hosts their sessions,
   there was nobody left to wait for, and the window opened just when it should shut. Now nothing counts as confirmed
   while most of the usual hosts are missing; 1,000 writes a second pass regardless. This was found by reading the code
   after a collapse at 4,000 hosts, and is shown only by `TestWhoSetsThePace`.

`perch bench --hosts 400 --duration 12s --experiment flood,flood-batch` gave the others' p99, over what it was without the flood:

| | Single writes | Batches |
|---|--:|--:|
| Refuse at once (the machine was at its busiest) | 2.7 | 12.0 |
| Wait, then refuse | 1.1 | 4.8 |
| And slices | not run | 1.2 |

`perch bench --hosts 200 --rate 30000 --steady --batch 1000 --duration 20s` saved 600,849 changes with none refused, and
a p99 to the last host of 52 ms. A run three minutes before, with older reflectors, failed: up to 28 hosts were declared
down, and writes to them got 409. Its cause was not established.

**Known limits.** The window follows cursors, and a cursor passes routes that are still owed: going by settled routes
would let one silent host stop everybody. So a fleet whose announcements lag, while its feed does not, is not protected.
Several tenants that flood together are held only by the window, so the others may wait its 1.5 s.

**Later, at 4,000 hosts,** a flood of batches put the others' p99 at 30 and 6.4 times what it was (`--experiment flood-batch`, two runs). In
the first, the p99 until saved was 1,124 ms: a 429 and its `Retry-After`. By our reading, a flood that starts while the others are quiet
dwarfs nobody yet, and fills the window at once. The tenants beside the busiest now have the assured rate to themselves (`aaa3b12`).
Their changes still queue behind that first surge: see [the results](../docs/results.md).
