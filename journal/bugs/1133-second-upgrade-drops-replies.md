# Bug 1133: after an upgrade, the way back and another upgrade, an open VM gets no replies

State: fixed

Found by a tester (break1-7). The fix of [bug 1122](1122-replies-reach-a-stranger.md) caused it, and no release has it.

## How it showed

An open VM connected to a server in a group while its host was back on 87a1b11d. After the next upgrade, what the server sent was dropped.

## Cause

The port's record still said that it had every flow of its VM's, but 87a1b11d tracks none for an open VM.

## Fix

An agent that takes over from that release clears the mark.

## Test

`TestFlowsOutlastAnUpgradeAndMoveBetweenReleases`, and `checks/security/connection-outlasts-a-second-upgrade`.
