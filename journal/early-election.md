# The gap in writes when the leader is killed or freezes

Writes stopped for 214 to 342 ms when the leader failed, nearly all of it spent waiting for Raft's random timer.
Now the followers tell each other that they have lost the leader, by a closed connection or by 100 ms of silence, and agree on one of them to stand at once.
At 4,000 hosts the worst gap of three was then 133 ms for a killed leader and 142 ms for a frozen one, against a goal of 150.

## Where the time went

From the servers' logs of `perch bench --hosts 30 --experiment leader-kill,leader-freeze --dir DIR`, before any change:

| | Killed | Frozen |
|---|--:|--:|
| The gap in writes | 306 ms | 404 ms |
| From a follower's timer to the new leader: pre-vote, vote, a witness's note and the roll call | 8 ms | 7 ms |

So the guard costs next to nothing, and the time goes into noticing. hashicorp/raft looks for 200 ms of silence on a random timer, and so notices after 200 to 600 ms.
The randomness is there to keep two followers from standing at once. Behind that wait was a second one: the Go client gave a frozen server 200 ms before it asked another.

## What was built

- **A closed connection is evidence.** A link now goes down when a read fails, and not at its next ping, up to 100 ms later.
  It counts only if the link was open under this leader, or one that had just restarted would be deposed before the others had dialled it.
- **Silence is counted every 10 ms,** and only while the follower itself runs.
- **A majority must agree,** as in Raft's pre-vote. A lost packet silences the leader for one follower, and the other still hears it.
- **The followers choose the candidate:** the longest log, and then the first name. That takes the place of the random wait. Raft's timer is unchanged, and takes over if this election fails.
- **The client asks the next server after 100 ms** if the first has answered no call at all since. With the election alone, a frozen leader still cost 197 ms; with this, 149 and 129 ms.
  A server that is only busy answers other calls and keeps its 200 ms, so an overload brings no more duplicates than before.

None of this touches safety: it only decides when a server stands, and its votes pass the same gate as any.

| Not built | Why |
|---|---|
| Raft's timers at 50 ms | The same setting bounds the leader's lease and the length of an election, so a busy machine would lose leaders and fail elections. The gap would still vary threefold |
| A follower stands as soon as its own connection closes | One reset connection would depose a healthy leader |
| The client asks the next server after 100 ms, always | It doubles the load just when commits are slow |

## The gap

`perch bench --experiment leader-kill,leader-freeze`, under the peak load. The machine was shared, with a load average of 100 to 200, and 4,000 hosts had 16 of its cores.

| Gap in writes, ms | Killed, before | Killed, after | Frozen, before | Frozen, after |
|---|--:|--:|--:|--:|
| `--hosts 4000 --aged`, three of each in one lab | not run | 65, 133, 123 | not run | 142, 132, 138 |
| `--hosts 4000`, with the commit record synced before each answer | 263 | 62 | 278 | 139 |
| `--hosts 30`, in turn, on cores that other work kept busy | 383, 493, 518, 386, 265 | 173, 86, 96, 69, 57 | 461, 405, 374, 325, 250 | 160, 130, 209, 203, 130 |
| The same at a load average of 270 to 450, with the limit of commit 3e1fe07 | 385, 983, 297, 286, 339 | 1204, 80, 268, 112, 65 | 437, 287, 594, 280, 252 | 258, 164, 314, 132, 165 |

So the goal is met at 4,000 hosts, with little to spare for a frozen leader, and is missed in some runs when the servers must wait for processors.
The 1,204 ms was not explained: its logs were not kept, and the old code took 983 ms in the next run.

At 4,000 hosts the followers stood 114 to 118 ms after a frozen leader's last message, and had a leader 8 to 13 ms later. The connections of a killed leader were seen closed after 46 and 87 ms,
and once not within 118 ms, so that silence decided. Probably the kernel frees a large process's memory before it closes its sockets.
That lab held no election but the six that were provoked.

## How long a silence

A frozen leader and one that waits for a processor look the same. To compare limits on the same stalls, a throwaway build logged each follower's samples and never stood early,
and a script replayed them. The lab had 10 hosts and the peak load. Each control server was pinned to one core of a machine with a load average of 200 to 500.
In the first run Raft's own timer changed the leader 4 times, and in the second never.

| Limit on silence | Early elections in 207 s | In 326 s | In 203 s, not pinned, with 0.1% of packets lost | Median limit, first run |
|---|--:|--:|--:|--:|
| 100 ms by the clock | 7 | 0 | 0 | 100 ms |
| 100 ms, not counting the follower's own pauses (commit 53d5bc5) | 3 | 0 | 0 | 100 ms |
| That, or twice the leader's longest pause in 10 s (commit 771f4f8) | 1 | 0 | 0 | 100 ms |
| That, or the longest pause of any cause in 10 s | 1 | 0 | 0 | 100 ms |
| **The same, times 1.5** | 0 | 0 | 0 | 100 ms |
| The same, times 2 (commit 3e1fe07) | 0 | 0 | 0 | 117 ms |
| The same, times 2, in 60 s | 0 | 0 | 0 | 206 ms |

Run live for 120 s, the chosen limit gave no election with 0.1% of all packets dropped. On the pinned cores it gave one, in the first seconds, where the old code gave none.
With a limit of twice the pause, a frozen leader cost 180 ms at 4,000 hosts.

The counts are small, and only the first run tells the limits apart. The first stall on a quiet machine still costs an election if it lasts 100 ms. That adds about 10 ms to the stall, and fails no write that is retried.
The price of the chosen limit is that for 10 s after a pause of over 67 ms, a frozen leader is replaced later, at worst by Raft's timer as before. A killed one is not.

## Wrong guesses

- The fixed 100 ms looked safe, since a majority must agree. But when the *leader* stalls, every follower agrees. Run live on those cores, it held 5 elections within 3 s. The old code held 3 in the whole run of 120 s.
- A follower's own pauses looked like noise to be left out. They are also the best warning that the leader, on a machine as busy, is about to pause.
- The first version changed nothing, and logged every 10 ms that it was standing: Raft drops a request that has no protocol version.
