# What a hostile host could do

We wrote the attacks in `internal/reflector` as tests, and ran them also on the code from before the fixes (6de8c2f):
`go test ./internal/reflector -v`. The machine was busy, so the figures are rough. Forged routes and roles were
stopped already. These were not:

| Attack | Before | Now |
|---|---|---|
| 32 sessions that never send Open, each with a 32 MB frame unfinished | live heap +257 MiB: such sessions had no limit and no timeout | +1 MiB |
| An Image of 16 MB, decoded before its sender's role was looked at | +59 MiB, and an honest move took 4.0 s | +0 MiB |
| An Answer that nobody asked for, of 4-byte items that decode to 56 | +51 MiB | +0 MiB |
| Ready, and never settled | no change converged in 30 s | it is down, and they do; the test takes 13 s |
| Answers its assignments, and announces nothing | the same, as *every other* host is then owed a route | the same |
| `Open.Fleet` of 2³² to a reflector with no intent | no verdict in 20 s | a verdict |
| A handshake of 50 KB | taken | refused |

By reading, and with no test: TLS answers each key update, and for a peer that never reads the answers piled up without
limit. And one certificate with a high id would have slowed every round, whose pace goes by the highest id.

## Choices

**One allowance, in the daemon.** We thought of letting each frame sent earn the right to an answer. That needs a rule for
every message. A rate in bytes, with a price on the few messages that ask for a table, is one rule, and is applied before
a frame takes memory. The first draft charged for Answers too. Then any reader who asked often enough for a host's
routes could have had that host thrown out, so what was asked for is free.

**A laggard goes down, and is not merely left out of "converged".** That word means every host that is up. The danger
is to condemn honest hosts when all are slow, so a host is measured against where the median was 10 s before, and only
by a reflector that reaches a control majority.

**Versions.** TLS ends a handshake with no common protocol by an alert that names nothing. A dialler now also offers
`perch-versions`. A node that takes it has checked the certificate, so strangers cannot write in its log.

## A bug that the race detector's timing showed

The reason for ending a session was lost whenever another goroutine was writing to it, and the other end logged "EOF".
The writer now closes the socket once the queue is out.
