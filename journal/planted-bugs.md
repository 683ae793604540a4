# Planted bugs: can the checks fail?

**Problem.** A check that has always passed may be blind. So we plant bugs one at a time, and see which are found.

**How.** `internal/planted` lists each bug as a few edits, applied by a compiler overlay. Build tags would have put them
in the shipped files, and patches would rot unseen; here a plain `go test` fails once an edit no longer fits.
`make planted` builds the programs with each bug and runs one scenario, with `--hosts 40 --rate 100`. To fail is not
enough: it must exit with 2, and with the promise in bold broken. The simulator gets 3,000 seeds. It has no store.

**Results** of `make planted`, which took 267 s on 4 cores. The numbers are violations.

| Bug | Scenario | `perch check` | The simulator's first seed |
|---|---|---|--:|
| Ignore the seq | `stuck-behind` | **converged** 6755, steady 6755, no-revert 7, caught-up 1137 | 1 |
| Delete in place of a marker | `moved-then-stopped` | **no-revert** 27461, converged 4031, caught-up 1001 | 6 |
| No tenant in the key | `shared-addresses` | **isolated** 28284 | 1 |
| Relay without limit | `stale-relays` | **loop-free** 477 | 4 |
| Acknowledge before commit: what a slow follower was sent counts as stored | `leader-cut` | **saved** 17938, majority 169, converged 9946, steady 6404, no-revert 1584, isolated 40136 | |
| No vote guard: a restarted server learns what it has lost, and votes anyway | `old-disk` | **saved** 3345, converged 6485, steady 3357, no-revert 4, isolated 5761, caught-up 4614 | |
| Flush on disconnect | `fleet-cut` | **static** 5428 | 2 |
| Never declare down | `crash-without-majority` | **withdrawn** 876 | 9 |
| Forward before catching up | `restart-behind` | **no-revert** 2956, converged 6 | 87 |
| Resume by cursor alone | `announcement-missed` | **converged** 794, steady 794, caught-up 794 | 1 |
| Condemn on restart | `reflector-handover` | **steady** 39, converged 39, available 35 | 12 |
| Use routes that nobody announced | not tried | | 1 |
| Trust any summary | not tried | | 64 |

The last two are about which announcements a reflector believes, and were hunted only in the simulator.
Lost writes show as `isolated` too, because their seqs are issued again, to other tenants.

**Misses.** At the first try, three of the eleven passed the scenario chosen for them.

1. *Never declare down* passed `host-crashes`. A host also goes down if it fails to let go of a VM, and under load in a
   small fleet a dead one is soon asked to. So the timer was masked, and the promise did hold. `crash-without-majority`
   has no writes to mask it, and catches it as it was. At small sizes, that is the scenario that tests the timer.
2. *Resume by cursor alone* passed `reflector-detour`. A host must hear of a move, be away when the new host announces
   it, and come back to no later change of that address. No scenario aimed at that. `announcement-missed` does.
3. *Condemn on restart* passed `no-reflector-left`: a host that had no session at all is patient for 1.5 s, and that hid it.
   In the new `reflector-handover` a reflector restarts just before the others die, so no host that finds it is patient.
   Its first form missed the bug too. It catches it once that reflector is cut from its peers, who would say who is alive.

**Thin.** *Ignore the seq* broke `no-revert` only 2 and 7 times in two runs, since that takes one host probing one
address before and after. The hunt therefore expects `converged`.

**Unmodified Perch** passes each of these scenarios with the same options, on the same cores.

## Run again at `4afdd2e`

`make planted` failed for two bugs, and caught the rest. *Flush on disconnect* no longer compiled. *Resume by cursor alone* passed `announcement-missed`, since a host had
gained a second way to ask for owed routes, when it changes its feed. The bug now takes out both, and breaks `converged` 1,228 times. The old edit stays, as `ask-only-a-new-feed`.
Those three were then run again, and caught. A second reader found the change as strict but for one loss: only the simulator now catches the old edit. No bug takes out the second way alone.
