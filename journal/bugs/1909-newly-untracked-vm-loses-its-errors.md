# Bug 1909: a VM that becomes untracked loses its ICMP errors to a host with no agent

State: fixed

Found by a tester, with real packets, at 6167ccd7.

## How it showed

A VM went from tracked with `in` to untracked with `in` and `out`. Its answers reached an open VM on a host with no agent, and its "port unreachable" did not, in either family. 87a1b11d delivers both.

## Cause

`checkSender` denies an error before it looks at `MayBeReply`, and the error has left by a rule that this host lacks.

## Fix

If the sender is tracked in the receiver's version, the receiver's host does what the sender's would have done. It passes an error about a flow that its own port has with the sender, if the sender's rules allow that flow.
An untracked receiver has no flow to go by, as in [bug 1800](1800-answer-that-no-port-vouches-for.md).

## What it cost

One more search of rules for such an error.

## Test

`TestAVMThatBecomesUntrackedStillSendsErrorsToAHostThatIsBehind` fails without the fix, and so does `security/untracked-vms-keep-to-their-rules` with `CASE=5`. `TestWhileTrackingChangesErrorsPassOnlyAboutTheSendersFlows` has both directions of the change and of the flow.
