# Bug 1665: a restored server starts a VM on a host that it calls headless

State: fixed

Found by the cases for a restore in the table of hosts' states.

## How it showed

Just after a restore the API called a host headless, and a start there was saved, where 409 `host_down` is due.

## Cause

A new epoch begins with no host absent. A server decides that only by the report of a reflector that has heard a control majority for a while, and gives a host's state before that.

## Fix

Until a server has had such a report, a write that needs a host which is known not to be up waits for the decision.

## Cost

Such a write can wait about 3 s.

## Test

`TestAWriteWaitsForANewServersFirstDecisionOnAHeadlessHost`, and `TestEveryKindOfChangeInEveryStateOfAHost` with real packets.
