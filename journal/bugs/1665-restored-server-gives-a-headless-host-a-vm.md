# Bug 1665: a restored server starts a VM on a host that it calls headless

State: fixed

Found by the cases for a restore in the table of hosts' states.

## How it showed

Just after a restore the API called a host headless, and a start there was saved, where 409 `host_down` is due.

## Cause

A new epoch begins with no host absent. A server decides that only by the report of a reflector that has heard a control majority for a while, and gives a host's state before that.

## Fix

Until a server has had such a report, a write that needs a host which is known not to be up waits for the decision.

That still failed 1 run of 12, with no wait at all. By reading, a first report can come before there is a leader, and cease to be complete with the new epoch.
So the wait now applies until the log has agreed with such a report, and a headless host is refused if the wait runs out. The start was then refused in 42 runs of 42.

## Cost

Such a write can wait about 3 s.

## Test

`TestAWriteWaitsForANewServersFirstDecisionOnAHeadlessHost`, `TestAReportThatTheLogNeverFollowedEndsNoWaitForAHeadlessHost`, and `TestEveryKindOfChangeInEveryStateOfAHost` with real packets.
