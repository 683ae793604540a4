# The late change in `heal` was a wrong measurement

In `perch bench --hosts 4000 --aged --experiment heal`, one change in 20,000 was reported to take 3.6 to 6 s, in three runs of five.
We corrected the benchmark and left Perch alone: that change was a move which a second move, to a host that was cut off, had superseded.
The reported 5,965 ms matches the 5,915 ms from that move to the VM's next change in the trace, plus one ordinary delivery.

## How we knew

A run at `8e48481` gave 5,965 ms, and an earlier one had given 6.0 s. A delay that repeats so closely comes from the seeded load and not from a timer.
`--write-trace` shows a VM that moves to host-1283 at 6,124 ms, on to host-49 at 6,135 ms, and stops at 12,039 ms. Hosts 1 to 1,000 are cut off at 3,000 ms,
and until they are called down, some 3 s later, the API takes moves to them.

With temporary code we then printed each late change, the other changes of its address, and the timeline of its last host. Two runs with `--duration 16s` had none.
A third, on a busy machine, had five, and all five had this shape:

```
seq 275216  move to host-1030 (connected)  due 4.194 s   counted as reaching the last host at 7.390 s
seq 275229  move to host-176 (cut off)     due 4.195 s   left out
seq 276583  stop                           due 7.294 s
host-1973:  cursor 275199 at 4.291 s; then 275229 as an owed route, and cursor 275315, at 4.391 s
```

An update holds only the newest state of an address. So a host whose next update covers both moves gets the second, which its cut-off host never announces.
The benchmark left the second move out, since nothing is promised for a VM whose host is not connected. But it charged the first move until the second became usable
or was replaced. No promise was broken: from 1 ms after the first move, the VM's host was one that nobody could reach.

Whether a host sees the first move alone depends on where the round is, so it shows in some runs only, and more often on a busy machine.

## The choice

| Option | |
|---|---|
| Leave the first move out too | Simple, but a host that kept the *old* route for a minute would then go unnoticed. Not built |
| Count it when the second move has reached the host, and not before the cut | Chosen: `supersedeStranded` in `internal/bench/measure.go` |

Three new cases of `TestTimeToLastHost` failed before. Two of them show that such a move can still be late.

## Wrong guesses

The results said that it began after `bfa40cd`, and proposed a bisection. That would have chased chance: we know of nothing that kept it from showing earlier.
We did not find the pair of moves behind the 3.6 s. Those runs had other experiments before `heal`, and so another load.

## Since

One run with `--duration 16s`, on a machine as busy as the one that had shown five late changes, had none, and a worst change of 729 ms.

Then came six full runs of `b8b3e35` on a 32-core EPYC whose processors other tenants took for 21 to 552 s a run (`perch bench --hosts 4000 --aged --experiment heal`).
Five had nothing wrong or late, with a worst change of 620, 783, 507, 327 and 353 ms, and all hosts current 1.2 to 1.6 s after the heal.
**The second of the six failed.** It was the most disturbed: its hosts were reachable after 3.3 s, and no control server gave one host's timeline within 21 s. Its logs were lost, so the cause is not known.
