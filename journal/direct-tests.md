# Direct tests for the core, measured by mutation

The core's rules were tested almost only through the simulator, and `rib` and `tally` had no tests of their own.
Each package now has short tests of what the documents promise, and a script measures them with simple mutations.
Their own tests killed 46 of 173 mutations before; they now kill 53 of 58 in a draw that no test was written for.

## The tests

| Package | What it has |
|---|---|
| `rib` | Text files for each row of the table of changes, and for greetings, summaries and ports. A twin (`twin_test.go`) plays random histories through the real intent, two RIBs and a host's table, and checks the three invariants against a plain list of changes |
| `liveness` | A test for each of the nine rules, a nanosecond before each limit and at it. The times are written out, so a changed constant fails. The deadlines of rule 2 are set in `relay`, and are not tested here |
| `speaker` | Text files of what a host is sent, and all that it sends back |
| `fib` | More text files. After each step a copy that is made as the kernel's is must agree with the table |
| `tally`, `intent/release.go` | Convergence and late ports; who may release a tombstone, across epochs and the removal of a host or a tenant |

Together they add about a second.

## The measure

`TestMutations` lists every way to swap an operator (`<` and `<=`, `==` and `!=`, `&&` and `||`, `+` and `-`, `min` and `max`),
drop a `!` or delete a statement. It orders them by a hash, so nobody chooses. Only the package's own tests count,
and mutations that do not compile are left out.

```sh
go test ./internal/planted -run TestMutations -v -timeout 1h -mutations 30            # the first draw
go test ./internal/planted -run TestMutations -v -timeout 1h -mutations 12 -skip 30   # the second
```

| Killed | Before | First draw, new tests | The same, after more tests | **Second draw** |
|---|--:|--:|--:|--:|
| `rib` | 0 of 29 | 25 of 29 | 28 | 11 of 12 |
| `liveness` | 5 of 30 | 30 of 30 | | 11 of 12 |
| `fib` | 10 of 30 | 25 of 30 | 28 | 10 of 12 |
| `speaker` | 7 of 30 | 28 of 30 | 30 | 11 of 12 |
| `tally` | 0 of 27 | 27 of 27 | | 10 of 10 |
| `intent/release.go` | 24 of 27 | 27 of 27 | | none left |
| All | 46 of 173 | 162 of 173 | 170 | **53 of 58** |

The code changed a little between the first two columns, so a few of their mutations differ. The three survivors in `release.go` were known
when its tests were written; no others were. The three that are left of the first draw change only speed or memory.
Of the five in the second, two change no answer, and one takes out a sort that is there to make runs repeat. Two were gaps, and have cases now:
a VM that left, came back and stopped, and a confirmation that is sent for nothing. The twin is random, so a figure for `rib` may vary by one or two.

## What the tests found

| Fault | Found by | Cure |
|---|---|---|
| Any host that joined or left made every pending move from home drop its packets | the twin, within 10 histories | only that host's block is affected |
| A move to a host that had just joined dropped packets, if its route overtook the news of that host | the twin, 126 | such a route waits for its turn; this replaced a special case in `lookup` |
| After a tenant's deletion, a peer's summary confirmed stops that no host had, and so uncovered a block | the twin, 5,254 | a reflector forgets those stops |
| A greeting had the changes for a host three behind, where the protocol says four | a text file | a parallel assignment ran in another order than it read |

The twin also found two that the search of every state found at the same time: a tombstone that outlived its host, and a stop after a pending move home that was fed to nobody.
Two statements in the documents were too wide, and the code was left as it is. A control server does not use rule 8, since its tally has no clock.
And a sender drops during a pending move if it cannot tell where packets went before: after a snapshot, or when the block has a new owner.

## The simulator was blind to the new invariants

Three mutants were added for them. `go test ./internal/planted -v -hunt -run 'TestBugs/.*/sim'` gives each 3,000 seeds.

| Mutant | First seed that finds it | With the new checks |
|---|--:|--:|
| `uncover-without-confirmation` | 1561, and only as a failure to converge | 3 |
| `release-without-confirmation` | not run to the end | 1 |
| `drop-while-a-move-is-pending` | **none** | 2 |
| `relay-without-limit`, an old one | **none** | 2 |

`sim/pending.go` now checks both invariants after each message. The simulator also used to look only for a packet that loops.
It now fails one that is relayed twice, as `loop-free` says. The other 15 simulated mutants are found by seed 17 at the latest.

## Wrong guesses

- The first twin held a table to every change up to its settled seq. A move that is overtaken by a second, pending one counts as settled while packets
  still go the way they went before both. That is what invariant 2 allows, so the twin was wrong.
- The first cure for the joining host looked only at the block that it took. The twin in `mirror` also changes a host's block, and showed the table and the kernel apart.
