# Bug 1000: the emulated guest now and then panics, and fails CI

State: fixed

Found by CI.

## How it showed

`TestAStockGuestBootsByDHCPAndMigratesDuringADownload` failed with a double fault in the guest: once in 36 runs, three at a time on a crowded machine. The guest of `TestOnAnOlderStockKernel` had one too, as it booted.

## Cause

Both dumps stop in the slab allocator, on the instruction after `cmpxchg16b; jne`. In both, the flags hold the low half of the pointer in RAX (`81ca6362` beside `...81ca6120`, and `01825b4a` beside `...01825908`).
No processor can set those bits, so the fault is in the emulator of QEMU 7.2.22. Its source was not read.

The first guess was wrong: that the emulator loses dirty pages in a migration. That would not explain a panic at boot.

## Fix

The guests' processor lacks `cx16`, so Linux never runs the instruction. It costs nothing.

## Test

The two tests above. The first then had no panic in 60 runs, one of which failed in its set-up as a start was late. At one in 36 that says little by itself; the argument is that the instruction is gone.
