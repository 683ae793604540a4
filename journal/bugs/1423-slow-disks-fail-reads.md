# Bug 1423: with slow disks, reads get 503 while writes succeed

State: fixed

Found by a tester, who left it as a lead: with 0.3 s for each sync, 3 to 23% of reads got 503.

## How it showed

`checks/run slow-disks-fail-no-read`. With 0.4 s for each sync, 8 of 40 reads got 503, and all 33 writes succeeded. With 0.3 s it did not show, in two runs.

## Cause

A read commits an empty entry, and has it noted, as a write does. But it had 2 s for that, where a write has 4. It also waited for the whole of the read before it.

## Fix

It has 4 s, as long as the leader stays the same. It waits for the one before it for 0.5 s at most.

## Test

`TestAReadGetsAsLongAsAWriteForSlowDisks` printed "gave up waiting until a read succeeds" without the fix. The script passed with 0.4 and 0.5 s, in one run each.
The tester of the store found the same with 1.1 s on the only reflector: 12 of 22 reads got 503. With the fix, `checks/run slow-reflector-stops-no-reads` passed, in one run.

## Cost

A read that cannot be confirmed under a leader that stays is refused after 4 s in place of 2. While reads are slow, a server adds up to two empty entries a second for each kind of barrier.
