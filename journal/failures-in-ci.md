# Two tests that failed now and then, and a shorter CI

`make race` failed in two tests that usually pass, and `make test` and `make race` took about 20 minutes together.
One failure was Perch's, which took a reflector for silent while a large frame from it arrived; the other was a wrong reading of the heap; and CI now runs its searches first, then up to four packages at a time.
A frame of 32 MB that took 2.2 s to arrive got 503 before and gets the right 502 now, and on 16 cores `make race` takes 3 min 44 s.

## A host's answer of 32 MB got 503

A control server ends a reflector's session after 1.5 s without a message. Keepalives wait behind a large frame, so the time to read and decode one counted as silence.
One hostile host could thus cut a reflector off, on any link slower than 170 Mbit/s. Under the race detector, decoding alone took 0.5 to 0.85 s.

| Option | Result |
|---|---|
| Do not check an answer's routes row by row: they are only shown, and never enter a table | Kept, but it was not enough, as we first thought. With a load average of 270, `TestAHostsAnswerCostsBoundedMemory` still failed 5 times in 10 |
| Count any byte as a sign of life | Not built. A peer that sends a byte a second would keep its old reports in force for ever |
| Allow 100 ms for each MiB that the frame's header announces | Kept. A frame sent in 20 pieces over 2.2 s is now answered with 502 |

The price: a reflector that dies in the middle of the largest frame is noticed up to 4 s later. Frames under a MiB change nothing. The test is as it was.

## "An image: the heap grew by 224 MiB"

That is exactly the size of a list that `TestFloods` itself held, to make its frames from. The reflector refuses such a frame by its header, and decodes nothing.
Go's `/gc/heap/live:bytes` counts an object twice when two of the collector's threads mark it at the same moment. A program with one slice of 224 MiB, which 64 goroutines
held, read 448 MiB in 34 of 2,748 collections. The same error in the first reading would have hidden real growth. The test now drops the list once the frames are made. Its attacks and limits are the same.

## Where the time went

| | Before | After |
|---|---|---|
| The simulator's cases ran one after another, beside tests with real timers | 386 s, on a busy machine | 48 s on 16 cores, before those tests |
| The search in `guard` ran again under the race detector, though the package may start no goroutine | 127 s | not run |
| Each test in `enrol` linked both programs, dozens at once | 49 s, and 302 s of processor time, under the race detector | 29 s and 207 s |
| Two packages at a time, in the order of their names | | one for every 8 cores, from two to four, the slowest first |

The scenarios run as many side by side as before: more would make one lab late for another.

## What still fails on a starved machine

With a load average of 200 to 550 on 16 cores, processes stall for seconds and leaders are deposed. Tests that count on one leader, or on an answer in time, then fail:
we saw two in `store`, three in `enrol`, the `calm` script in `cli`, `TestAnAttackShutsNobodyOutAndTakesLittle`, and the 3 s for a move in `TestFloods`. We left their limits alone.

## A second reader

A second reader checked the change to `TestFloods`. The list was the test's own, and the frames, attacks and limit are the same. With the reflector's screening of frames taken out, the new test failed on three attacks (161 to 834 MiB).
With only the limit on a frame's size taken out, the old test and the new both passed, with the same 48 MiB for an image: the host's allowance then bounds the heap. The reader did not reproduce the double count.
The Makefile still runs every package, and no other test that was changed checks less.

## Later: two labs in one process

Two tests that made cuts at the same moment raced on a global counter in `github.com/google/nftables`. The lab now holds a lock around that call.

One run of `TestAServerDoesNotStartOnCommandsThatItCannotRead` found nothing listening on its server's port. The test picked free ports on 127.0.0.1 and closed them again, so by our
reading something else had taken one; it hid the server's error. The server now has a loopback address of its own, and the error is logged.
