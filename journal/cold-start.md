# 4,000 empty hosts in under 3 s

**How it showed.** `perch bench --hosts 4000 --aged --experiment cold-start` took about 7 s. The target is 10, but the experiment
heals a cut, and after a cut the promise is 3 s. So it counted hundreds of "host is down" as wrong. We left the experiment alone.

All 32 cores were busy throughout, so the only cure was less work. `perf record -a -g`, in processor seconds of the hosts: 57 finding
slots in the table, 26 decoding varints, 17 in page faults (partly within the first), 9 in handshakes, 6 helping the collector.

| Step | `current_ms` | Wrong |
|---|--:|--:|
| Before (`c063b17`) | 7,694 | 555 |
| Rows of bits, and a table that fills part by part (`751a4de`) | 4,347 | 37 |
| Good news wakes nobody (`4cc3b22`); no collections while loading (`816092c`); three lines for freight | 3,566 | 0 |
| Faster decoding, and no `perf` beside it | 2,974, 2,925, 3,264, 3,352 | 0 |
| Owed routes asked for at every switch of feed (`2ff2d9b`) | 3,037, 2,811, 2,954, 2,704, 2,753, 2,476 | 0 |

Builds and tests on a few cores ran beside most of these. The last three are one lab on a quieter machine.

- **The table.** A snapshot came in the order of the reflector's hash, so each route missed the cache, and more so among thousands of
  processes. A key's part is now the same in every table, and only its slot is secret. So a snapshot fills one part of about 20 KB at a time,
  and a part gets its memory just then. New pages were also read before they were written, which is two faults each.
- **The encoding.** Each route was four varints, decoded twice, since a list is checked before it is applied. Columns of a fixed width have
  no branches and need almost no check. With both changes, `go test ./internal/fib -bench Load` went from 9.1 ms to 3.4, and its frame from 803 KB to 661.
- **Verdicts.** While hosts came up, each reflector sent new verdicts to every host, as often as twelve times a second. One reflector's
  word makes a host up, so that news now rides on the feed's round, or on a standby's keepalive. That a host is down still leaves at once.
- **The collector** ran each time the heap grew by 15%. It now waits until the host is ready.
- **Owed routes.** The last 0.3 s were hosts that had loaded *first*. They were owed routes of hosts that had not yet returned, changed feed,
  and lost the announcements between the two. They asked again only once those hosts were up. Now a host asks as it switches.

**Wrong guesses.** That the 12,000 handshakes were most of it: both ends together take 16 processor seconds. P-256 in place of X25519 gave
0.92 to 1.12 ms a handshake against 0.91 to 1.07 (`go test ./internal/session -bench Handshake -cpu 1`), and there was no post-quantum exchange to
remove. That hosts lost announcements only when drifting back to their preferred feed: asking just then left the 0.3 s where it was.

**Not tried.** Dialling the standbys later would take two thirds of the handshakes out of the rush, but leave a new host with one session.

**The margin is thin.** The last host is ready after 2.2 to 2.7 s, and the work is all processor time. With fewer or slower cores, or a larger
table, the experiment will fail again. On separate machines the reflectors' network cards set the time: 4,000 snapshots are some 3 GB.

**The rest did not suffer.** In one run at `2ff2d9b` the p99 was 38.4 ms at peak and 58.5 at ten times the rate, and in another a quarter of the hosts
healed in 1.0 s. The fill, which once collapsed, took 15 to 22 s, against 19.5 before. `--experiment highest-rate --duration 15s` held 22,500 a second,
and at 30,000 was late but did not collapse.

## Three lines for freight

A review found that freight had one line, and that "large" is a count of changes. So a current host that fell 513 changes behind, which is 3 KB,
waited 8.9 s behind 600 snapshots at 200 Mbit/s, and counted as up meanwhile. A large Refresh was dropped for as long as anybody waited.
Short backlogs, long ones and snapshots now have a line each, with equal shares of the bytes, and a Refresh queues (`dca9cc4`, `line_test.go`).
The first fix for Refresh passed its test and did nothing on a real link, whose backlog is not zero until it is flushed. The same reviewer found that.

Still open: room that a silent host holds is freed after 1 s, delivered or not, so 8 MiB a second leave whatever the link can take.

## Later: the margin was gone

On the EPYC it took over 4 s. In a profile of the 3.2 s on the Xeon, 79 processor seconds went: 24 to spreading snapshots over tables, 15 to handshakes, 7 to
receiving and decoding, and most of the rest to waking processes. `perch bench --aged --experiment cold-start --duration 6s`, 4,000 hosts, EPYC, ms:

| | Every timeline current | `current_ms` | Wrong |
|---|---|---|---|
| Before | 3,466, 4,018, 4,129 | 4,034, 4,264, 4,329 | 3, 16, 100 |
| A table stays packed (`976fa0d`) | 2,808, 2,750, 2,731 | 3,112, 3,084, 3,010 | 0, 0, 0 |
| And standbys wait (`c1ca4e0`) | 1,859, 1,806, 1,931 | 2,364, 2,169, 3,192 | 0, 0, 1 |
| And handshakes take turns (`60a4350`) | 2,005 | 3,482 | 0 |
| And slowly, if the reflector is 100 ms behind (`2f48cbc`) | 3,187, 2,473 | 3,428, 2,876 | 0, 0 |
| And only standbys yield that soon, and the loop reads before it speaks | 2,114, 1,954 | 2,903, 2,498 | 0, 0 |

The two rows before the last are the price of damping [a storm](reconnect-storm.md). Three more runs of the old code (`78da30a`), on a machine that waited for its
processors, gave 5,735, 5,934 and one that was ended after 100 s. `current_ms` adds a sweep of probes, 32 at a time, which runs while the standbys are dialled.

- **Packed.** A snapshot now comes sorted, and a host searches it where it lies. It is spread over the slots in the next 16 s, or sooner where routes change.
  `go test ./internal/fib -bench Load` gives 2.1 ms. The host holds the frame, 660 KB, for that long.
- **Standbys.** An empty host that has reached one reflector dials the others again only after 2 to 4 s, or as soon as that one fails it. So for those seconds it has no standby.
- **The one wrong answer** was a probe that saw "no such VM here" before the host's timeline had a stop. By our reading a standby's greeting overtook the feed, and
  a whole list does not say when a VM went. It would also drop a VM that had moved before the new host had it. A greeting now brings the last few changes
  (`3a0440d`). We did not reproduce it.
- **The probe that saw "not ready"** is, by our reading of the bench, the same miss as the others: probes are judged from 3 s after the heal, and no timeline explains a host that is not ready by then.
