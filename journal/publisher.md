# One control server's side of the protocol, for the daemon and the simulator

The simulator had its own copy of what a control server says to a reflector, so no seed ever ran the real one.
That logic is now the pure package `publisher`, and both drive it.
It cost no latency that could be measured: the p99 to the last of 50 hosts was 14.8, 17.4 and 18.0 ms before, and 17.2, 18.6 and 9.9 ms after.

## What the copy had left out

It never ended a silent session, and made an image or answered a barrier in no time at all. It had a second version of the rule that a removed reflector gets nothing newer than its removal.
In the simulator an image and a barrier now take time, so changes and rosters can overtake them. No seed found a fault in the daemon's logic by this.

## The choices

- **The publisher is handed the history, and does not fetch it.** The first sketch had it read the intent through an interface. That would take the intent's lock under the tally's, while a write
  takes them in the other order. The history is kept in chunks that never change, so a view of it (`intent.History`) copies about 33 pointers and can be read with no lock.
- **Slow work is asked for.** An image of a large intent and a barrier in the store would each hold up the changes for all reflectors. The publisher says that it wants one, and its caller brings the result.
  One image or barrier now serves every reflector that waits; before, each session made its own.
- **One lock for all sessions and the tally,** where each session had three goroutines. A change can now wait behind a reflector's report. Every server sends every change and the first copy counts, which hides such a wait.
- **Only a session's latest barrier is answered.** A reflector takes that answer for all its earlier ones, so a queue of 1,024 went.
- **An answer that cannot be sent yet is kept** until the changes that it covers have gone. The daemon used to drop it.

## The numbers

`perch bench --hosts 50 --duration 10s --experiment peak`, in turn, on a machine that was busy with other work:

| | p50 to last host, ms | p99, ms | Worst, ms | Control servers, cores |
|---|--:|--:|--:|--:|
| Before (750f288) | 5.3, 4.9, 4.9 | 14.8, 17.4, 18.0 | 23.8, 30.6, 27.4 | 1.19, 1.15, 1.17 |
| After (a1dfb1a) | 5.0, 6.5, 3.1 | 17.2, 18.6, 9.9 | 91.7, 32.4, 16.0 | 1.15, 1.13, 1.35 |

The runs differ more among themselves than the builds do. Reports are larger at 4,000 hosts, and the two builds were not compared at that size.
