# Bug 18: a server that was frozen for 11 minutes saves a waiting request again

State: fixed. A server that was out of touch for a while (50 s has been enough) now refuses writes on its older connections

Found by the tester of the documents' promises, at `8e48481`.

## How it showed

`checks/run --long documents/slow-thawed`: a move waited in the socket of a frozen server. Its client repeated it elsewhere, and moved the VM on.
When the server thawed, the key had been forgotten, and the VM went back.

## Cause

A request's 4 s count from when it is read. Nothing bounded how long it had waited before that.

## Fix

A server notices that it has not run for over a minute, by its monotonic clock or, as that stops in a suspended machine, by the date (`internal/control/uptime.go`).
It then answers 503 to writes on older connections, and closes them. A new connection needs a TLS handshake, so no request on it is older than the thaw.
Keys last 75 s beyond their 10 minutes, which covers a shorter freeze. A long freeze ages no key, in case all servers were frozen at once.

A hypervisor can pause a machine with both its clocks. So the log decides, by its own clock, which beats at most every 30 s (bug 115).
A server knows the count of beats from its disk, from its barriers, and from the answers to what it forwards. A connection keeps up with that count only while the server misses no beat (`internal/control/beats.go`).
Each write carries its connection's count, and the log refuses it if keys have ended more than two beats later. Keys end by the beats alone, at the 24th.
A repeat that is sent within 10 minutes has a count at most 21 beats after its key's, so it either finds the key or is refused. The server's own clocks play no part in that.

An earlier fix let the server's clock allow for beats that it had not heard of. That missed a server which had passed no barrier, or none for long, and keys that a new leader ended by its uptime.

## Test

`TestAThawedServerSavesNoWriteThatWaitedInIt`. With the fix taken out: `a write on a connection from before the freeze got <nil>`. `TestALongFreezeAgesNoKey` failed too. The check passed in its one run.
`TestAServerWhoseClocksStoodStillSavesNoWriteThatWaitedInIt`. With either the log's refusal or the thaw at a barrier taken out: `The move that had waited got <nil>, and the VM is on host-2`.
`TestAPausedServerThatWasNeverUpToDateSavesNoWriteThatWaitedInIt` printed `the move was saved a second time` with the earlier fix.
`TestNoPauseLetsALateRepeatOutliveItsKey` printed `the repeat was saved again` with keys that end by uptime. No real machine was paused with its clocks.

## Cost

After a freeze of over a minute, or a step of the date by that much, writes on each older connection get 503 until it has closed. The Go client sends them again.
That server also counts the ages of markers afresh. A server that gets no reads passes a barrier every 10 s; one that cannot forwards an empty command every 20 s.

The same 503 meets a server that was down or cut off for three beats, if keys ended meanwhile (`TestAServerThatWasCutOffForMinutesTakesAWriteOnAnOldConnection`, expected to fail).
That cannot be avoided. In one run a server is cut off for 12 minutes while the log beats, and then gets a new request. In another the log is idle for those 12 minutes,
and then beats for 12 more while the server is paused with a request in its socket. The server sees the same in both.
Keys last up to 12 minutes and not 11¼, and longer while there is no leader. The intent's format is 8.

## Second reading

Built the fix that was left, for paused clocks, and turned its expected failure into a test. The test now also has the server catch up before it reads the request.
That was the earlier fix. A second reader of the present one found that the first refusal left its connection open: [bug 201](201-late-write-refused-twice.md), fixed.

A later reader: a real cluster ran for 17 minutes, with keyed writes, restarts, cuts and six kills of the leader. A key lasted 595 s on every server, and had ended after 728 s.
Two false 503s showed once keys had begun to end. One met the first connection after a plain restart, 3 times of 3. The other met an idle connection 40 s after a cut of only 50 s, 2 times of 2; after a cut of 35 s it did not.
The first is [bug 256](256-first-connection-after-a-restart.md), which is fixed.

The 503 does not take a whole minute: two missed beats are enough. It came after a cut of 50 s in 2 runs of 2, and not after one of 35 s. The README says so now. No cure for that was tried; it would take keys that last a beat longer.

The 503's own text still said "for over a minute". It now names no time. A longer life for keys was weighed and left: it would move the 50 s to 80 s, and the refusal is true either way, as the write is not saved.

## Closing idle connections was weighed, and not built

A server that catches up could close its older connections at once, so that a new write never meets one. But it cannot tell an idle connection from one whose request has waited in the socket.
That request would get a closed connection in place of a 503, so its outcome would be unknown. Go's HTTP client then sends a request that has an `Idempotency-Key` again by itself, on a new connection, however old it is. That is this bug again. This is by reading.
