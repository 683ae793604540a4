# Bug 71: tests starve each other, or depend on their speed

State: fixed

## How it showed

CI failed twice in `internal/store` with `-race`: once in 30 tests, and once in `TestTheLeaderIsRemovedWithNoWriteFailing` alone.

## Cause

In the store, two causes were bugs in the system: [48](bug-48-slow-disks-elect-nobody.md) and [90](bug-90-write-waits-for-a-removed-server.md).
Besides, as many clusters ran in one process as the machine has cores, and shared its scheduler and its collector.
A write that failed was a panic, which ended every other test, and came after the nodes' logs.

## Fix

In the store:

- At most 8 tests run at once. `TestWritesInFlightSurviveTheCutOfOneLink` and `TestTooManyWaitingWritesAreRefused` run alone, as they hold the servers to a time.
- `TestNoOverrideGoesPastTheLastEpoch` waits until its witness is whole.
- A test that fails says first why, then the longest pause and the slowest sync, and only then prints the nodes' logs.
- `go test ./internal/store -slow-syncs 120ms` adds a random delay to every sync.

No limit, seed or amount of work was changed.

## Test

Runs of the whole of `internal/store`, on 4 cores:

| How | Runs that passed |
|---|---|
| Plain | 0 of 1. A first fix for the gap in bug 90 answered "unknown" to a removal that was saved. That was mended |
| `-race`, 8 to 16 tests at once | 3 of 3 |
| `-race`, 16 at once, up to 120 ms more for each sync | 1 of 1 |
| The process stopped for 250 to 350 ms every 2.3 s, and up to 60 ms more for each sync | 3 of 3 |
| `-race`, three processes of 12 tests each at once | 0 of 3, with 13 tests failing in all |

In the last, goroutines waited 200 to 550 ms to run, so leaders lost their lease of 200 ms again and again. Each failure was a wait that ran out, and none a wrong answer.
No deadline holds without processors.

## Cost

The store's tests take longer on a large machine.
