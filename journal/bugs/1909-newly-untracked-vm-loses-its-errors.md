# Bug 1909: a VM that becomes untracked loses its ICMP errors to a host with no agent

State: open

Found by a tester, with real packets, at 6167ccd7.

## How it showed

A VM went from tracked with `in` to untracked with `in` and `out`. Its answers reached an open VM on a host with no agent, and its "port unreachable" did not, in either family. 87a1b11d delivers both.

## Cause

By reading, `checkSender` denies an error before it looks at `MayBeReply`, and the error has left by a rule that this host lacks.

## Fix

None has been tried.

## Test

`TestAVMThatBecomesUntrackedStillSendsErrorsToAHostThatIsBehind` is expected to fail, and so is `security/untracked-vms-keep-to-their-rules` with `CASE=5`.
