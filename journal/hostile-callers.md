# Hostile callers of the API

A tenant that sent requests and never read the answers could lock every caller out of a control server, and a stranger could make it take gigabytes.
Now each caller has a share of the connections, HTTP/2 streams, requests and memory, and admins have a pool of their own.
Over 21 attacks the server's peak fell from 2,907 MiB to 425, and the attack that let 2 of an admin's 69 calls through now lets all 70 through.

## How it showed

All requests with a token shared one counter, and a request kept its place until its answer was written. An HTTP/2 client can give
the server a flow control window of zero, so that no answer can be written, and the server waited a minute. Requests that were refused
were not counted at all, and each kept a goroutine for the same minute. Nothing limited connections.

`go run ./bench/hostile -bin DIR` makes each attack for 8 s on the leader of a fresh lab. Meanwhile an admin connects afresh and creates a token,
and another tenant moves a VM, about ten times a second and with no retry. The lab and the attacker shared six cores of a machine that was
heavily loaded by other work (load averages of 150 to 2,000), so the times are rough, and each row is one run. A server at rest has 20 MiB.

| Attack | Before: MiB | Admin served, slowest | Tenant served | After: MiB | Admin served, slowest | Tenant served |
|---|--:|--:|--:|--:|--:|--:|
| `zero-window-lists` | 2591 | 28 of 62, 1256 ms | 28 of 38 | 243 | 71 of 71, 322 ms | 72 of 72 |
| `zero-window-long-lists` | 2907 | 2 of 69, 228 ms | 2 of 15 | 248 | 70 of 70, 409 ms | 72 of 72 |
| `zero-window-short-answers` | 2282 | 1 of 4, 6001 ms | 1 of 4 | 150 | 69 of 69, 496 ms | 71 of 71 |
| `zero-window-changes` | 1061 | 55 of 57, 1024 ms | 56 of 58 | 138 | 74 of 74, 169 ms | 75 of 75 |
| `zero-window-no-token` | 967 | 59 of 59, 1558 ms | 61 of 61 | 31 | 73 of 73, 19 ms | 75 of 75 |
| `zero-window-openapi` | 1062 | 53 of 53, 2119 ms | 49 of 49 | 43 | 72 of 72, 57 ms | 74 of 74 |
| `zero-window-bad-headers` | 751 | 62 of 62, 864 ms | 64 of 64 | 30 | 72 of 72, 27 ms | 74 of 74 |
| `zero-window-many-addresses` | 1855 | 4 of 7, 2496 ms | 3 of 5 | 279 | 6 of 7, 2001 ms | 31 of 31 |
| `unread-request-bodies` | 2247 | 14 of 14, 3925 ms | 14 of 15 | 425 | 35 of 35, 2097 ms | 38 of 38 |
| `slow-bodies` | 356 | 39 of 70, 375 ms | 41 of 71 | 188 | 62 of 62, 301 ms | 64 of 64 |
| `slow-batches` | 309 | 68 of 68, 486 ms | 69 of 69 | 180 | 60 of 60, 337 ms | 61 of 61 |
| `rapid-resets` | 333 | 15 of 16, 991 ms | 11 of 11 | 140 | 13 of 13, 1670 ms | 14 of 14 |
| `rapid-resets-no-token` | 247 | 23 of 23, 964 ms | 21 of 21 | 22 | 72 of 72, 36 ms | 75 of 75 |
| `pings` | 333 | 3 of 6, 2458 ms | 9 of 9 | 83 | 54 of 54, 335 ms | 57 of 57 |
| `http1-unread-lists` | 253 | 2 of 4, 4012 ms | 2 of 4 | 244 | 59 of 59, 1495 ms | 61 of 61 |
| `http1-busy-lists` | 89 | 9 of 9, 1894 ms | 6 of 6 | 186 | 14 of 14, 1499 ms | 16 of 16 |
| `http1-slow-bodies` | 829 | 42 of 42, 648 ms | 44 of 44 | 126 | 41 of 41, 393 ms | 56 of 56 |
| `http1-slow-headers` | 1124 | 30 of 30, 1298 ms | 33 of 33 | 180 | 37 of 37, 1225 ms | 57 of 57 |
| `idle` | 835 | 29 of 29, 2824 ms | 30 of 32 | 291 | 27 of 27, 1272 ms | 38 of 38 |
| `idle-no-token` | 349 | 18 of 18, 1634 ms | 27 of 27 | 103 | 38 of 38, 893 ms | 57 of 57 |
| `no-handshake` | 211 | 50 of 50, 256 ms | 59 of 59 | 78 | 35 of 35, 1078 ms | 71 of 71 |

The one call that failed afterwards was a TLS handshake that took over the client's 2 s, while 4,000 addresses kept the server busy with theirs.
A second run had one such failure in 10 calls; two earlier ones had none in 47 and 29. Perch does not ration processor time, which also shows in `rapid-resets` and `http1-busy-lists`.

## Option 1: the settings of net/http, and one cap on connections

Commit 0b83570: 100 streams on a connection, small buffers, 5 s to send and 10 s to read, and `netutil.LimitListener` at 2,048. It is five lines.

| Attack | MiB | Admin served, slowest |
|---|--:|--:|
| `zero-window-lists` | 1464 | 2 of 3, 4013 ms |
| `zero-window-long-lists` | 1759 | 46 of 63, 850 ms |
| `zero-window-short-answers` | 451 | 51 of 51, 2468 ms |
| `zero-window-no-token` | 136 | 73 of 73, 230 ms |
| `zero-window-many-addresses` | 1732 | 4 of 6, 2805 ms |
| `slow-bodies` | 190 | 51 of 75, 78 ms |
| `idle` | 129 | 3 of 7, 2002 ms |
| `idle-no-token` | 113 | 2 of 6, 2006 ms |
| `no-handshake` | 50 | 3 of 6, 3015 ms |

It lost because these limits multiply (2,048 connections of 100 streams each), and because a cap that is the same for all is itself
a way to lock the admin out: idle connections with no token now did what had needed a token before.

## Option 2, chosen: a share for each caller

Commit f7615f9, `internal/control/callers`. [api.md](../docs/api.md#limits-on-callers) has the numbers.

- **One rule for sharing:** a caller may hold as much as is still free. Fixed shares would have to be small enough for 300 tenants and large enough for one busy one.
- **Streams are counted in the connection, and not in the handler.** net/http sends a short answer after the handler has returned, and answers a request with a forbidden
  header without calling a handler. `zero-window-bad-headers` took 751 MiB that no middleware could have seen. So Perch ends TLS itself, and follows the 9-byte frame headers.
- **A caller with too many streams is not read, and is not cut off.** An admin's new connection can carry hundreds of requests before the first has shown its token.
- **A long answer is made whole before it is sent,** so a slow reader holds only its bytes. Before, it also held its turn at searching or at reading a host's table.
- **A list of VMs is made outside the state's lock.** `http1-busy-lists` served 10 admin calls before that and 21 after it, and 14 in the run above, so the gain is not proven.

## Honest heavy callers

All from one address with one admin's token, on 200 hosts. The answers are counted from the servers' `perch_api_requests_total`.

| | Answers | Slowest acknowledgement |
|---|---|--:|
| `perch bench --lab L --steady --rate 60000 --batch 1000 --duration 4s` | 27,133 of 200, 32,157 of 429, no other | 2.2 s |
| The same with single writes for 2 s, twice | 66,475 and 63,846 of 200, the rest 429 | 1.3 s, 1.3 s |
| That without the shares, in turn | 65,603 and 67,751 of 200, the rest 429 | 0.9 s, 1.1 s |
| `perch check --scenario overload`, which reached 32,768 writers | passed both times it was run, with no write unanswered | |

Single writes under this flood may be a little slower with the shares (p99 928 and 792 ms, against 701 and 781); the machine was too noisy to say.
An earlier pair of runs, of 4 s and before that day's changes to admission and to the benchmark, had thousands of 503 and 504 both with the shares and without them.

## Wrong guesses

- **"When the anonymous pool is full, close its oldest connection."** With 15,000 connections from the admin's own address, the admin's was closed before its
  handshake ended, or after its request was sent: 3 of 5 calls were served. Now a flooding address's new connection is refused while its oldest is under a second old.
  With `-shared`, where the callers have the attacker's address and retry, every call was served in the four floods of connections that were tried, the slowest in 1.7 s.
  Part of that first result was the tool's fault: the attacker's goroutines ran in the process that timed the calls.
- **"Each connection may have its even part of the free streams."** Each further connection then took a part of what was left, and one token could drain the pool. It now stops at two thirds.
- **"When a token is shown, move the connection's streams to it."** Each new connection then brought up to 100 streams past the share: 2,500 in a pool of 200, in the test that now guards it.
- **Both were found because the test's count of goroutines was above my estimate.** Its limit of 4,500 assumed half of the pool, and became 6,000 with the rule of two thirds.
  It also counted peaks, and once saw 7,607. A profile showed that the extra goroutines were net/http's timers, firing together while the streams stayed at 5,700. It now counts once the number is level.
- **The attack on `/openapi.json` found a data race** in huma, which fills its cache of that document with no lock. Those handlers now run one at a time.

## What a request can cost before it is refused

| A batch with | Before | Now |
|---|--:|---|
| an invalid op of 900 KB | 900 KB in every server's log | nothing in the log |
| a host's port with 900,000 zeros before it | the same, and it was saved | 422 |
| 500,000 numbers as its ops, in 1 MB | 542 MiB allocated | 400, under 12 MiB |
| an `Idempotency-Key` of 16 KB, copied to 1,000 ops | 117 MiB allocated | 422, under 12 MiB |

The tests in `internal/control/validation_test.go` printed the first column of numbers, and hold the second.
