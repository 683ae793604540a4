# Why a reflector's memory kept growing

**How it showed.** Over 30 minutes of peak at 4,000 hosts the reflectors went from 183 MiB to 379, 522 and 366, in steps.
We guessed at buffers that sessions keep, and had three suspects: our frame buffer, our queue, and TLS.

**It was TLS.** We built `perch` with a signal that writes a heap profile, and ran `perch bench --lab DIR --rate 1000 --duration 8s`
three times on 200 hosts. Half of one reflector's heap, 7.7 MB of 15.2, was `bytes.growSlice` under `tls.(*Conn).readFromUntil`.
Go's TLS reads records into a buffer that never shrinks, and a few records of 16 KB make it 32 or 40 KB. A host sends one long
message, the answer to a query, and each reading of the timelines went through more sessions. So it did have a bound, of about
40 KB a session, and twice that with the collector's headroom. Our frame buffer could keep 8 KB more. The queue kept nothing.

| Option | |
|---|---|
| Reach into `tls.Conn`, or write our own record layer | Not tried: fragile, and not Perch's own idea |
| Redial after a large answer | Not tried: a query would cost a session |
| **Hosts send records of 512 bytes** | A session keeps 1.2 KB more after large answers, where it kept 39.9 (`go test ./internal/session -run Behind -v`) |

The records of one chunk leave in one system call, and the poller reads a session again while it has more, so long answers are not
much dearer. A polled session now also drops any frame buffer above 1 KB. The same 200 hosts leave 0.4 to 0.5 MB in TLS buffers,
where they left 2.8 to 7.7. A host that sends large records anyway costs what it did before.

**After.** `perch bench --hosts 4000 --aged --experiment soak --rate 3000 --duration 150s` makes as many changes as 25 minutes of
peak. The three reflectors together: 503 MiB at 15 s, 529 at 60 s, 538 at 120 s and 540 at 145 s.

**What else grows**, by reading. Nothing that we found is without a bound.

| | Bound |
|---|---|
| A reflector's history, strays and held announcements | 163,840, 65,536 and 131,072 entries |
| Spans, snapshots, freight; queries; debts | 1 s; 10 s; 2.5 s |
| Receipts of idempotency keys | 10.5 minutes, or a million. They are still filling in the short run above, where the control servers went from 392 to 669 MiB |
| Markers | Released after 10 minutes |
| What is kept by host id | The hosts that there have ever been |

**A host** grows with its table, whose arrays do not shrink. In that run no marker was old enough to go, the table went from
103,000 routes to 176,000, and a host from 5.6 MiB to 7.8. Of that, 5.0 MiB was live heap, and 1.7 lay outside the heap. So the aim of
4 MiB is missed, and **a table of about 180,000 routes reaches the limit of 8**.

**A wrong guess.** The runtime reports 1.4 MiB of buckets for a heap profile that nothing reads. Turning that off changed nothing:
4.96 MiB against 4.83 at the last footprint (`perch bench --hosts 40 --vms-per-host 1000 --rate 3000 --duration 60s`). The pages are hardly touched.
