# Bug 1708: a second SCTP path never comes up if the server has a rule out to the client's group

State: fixed

Found by a tester, with real packets, at 60407a89.

## How it showed

With no fault, none of 5 heartbeats was answered. With 87a1b11d all were.

## Cause

`checkSender` turned the answer's `Unsettled` into `FromOpener`, which `ifConfirmsPath` took for the word of the sender's host.

## Fix

An unsettled HEARTBEAT ACK has the header's last bit if its sender's port knows who opened the flow. Without that it confirms the path, as one does that any other rule lets out.

## What it cost

What is left of [bug 1623](1623-second-sctp-path-never-comes-up.md) now holds under such a rule too.

## Test

`TestAFurtherPathComesUpJustIfOneEndMayOpenIt` tries every kind of rule and port at both ends. `TestAHeartbeatRevivesNoPathOfAClientWithARuleOutToAGroup` needs the bit.
The tester's script is `security/second-sctp-path-comes-up-under-a-rule-out-to-a-group`.
