# Bug 2060: a command that is repeated with its key passes its first answer off as the present state

State: fixed

Found by reading, and then shown on the real programs.

## How it showed

`perch vm move blue/upf host-2 --key k`, a move back, and the first command again. It said "moved to host-2" and exited with 0, with the VM on host-1. So did every other command that has `--key`, but for a drain.

## Cause

A repeat gets its first answer. The fix of [bug 1501](1501-repeated-drain-reports-an-old-state.md) covered only drains.

## Fix

With `--key`, the command reads what it has set. If that differs from the answer, it says so and exits with 2. If the read fails, the answer stands.

## Cost

One read more for each VM, prefix, group or tenant of a command with `--key`. A script that repeats a command whose effect it has itself replaced now gets 2, where 87a1b11d gives 0.

## Test

The end of `internal/cli/testdata/whole.txtar`, which fails without the fix. Three earlier repeats in it now expect 2.
