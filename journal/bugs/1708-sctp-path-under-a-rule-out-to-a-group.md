# Bug 1708: a second SCTP path never comes up if the server has a rule out to the client's group

State: open

Found by a tester, with real packets, at 60407a89.

## How it showed

With no fault, none of 5 heartbeats was answered. With 87a1b11d all were.

## Cause

By reading: `checkSender` turns the answer's `Unsettled` into `FromOpener`, which `ifConfirmsPath` takes for the word of the sender's host.

## Fix

None has been tried.

## Test

`TestAFurtherPathComesUpUnderARuleOutToAGroup` is expected to fail, and so is `security/second-sctp-path-comes-up-under-a-rule-out-to-a-group`.
