# Bug 1501: a repeated drain says that an open host can be switched off

State: fixed

Found by a tester, by reading.

## How it showed

`perch host drain h --key k`, an undrain, and the first command again: "h is drained and empty, so it can be switched off".

## Cause

A repeat gets its first answer, and the command worded that as the host's present state.

## Fix

After a drain or an undrain the command reads the host. If that is not as asked, it says so and exits with 2.

## Test

The end of `internal/cli/testdata/drain.txtar`, which fails without the fix.

## Cost

One or two more reads.
