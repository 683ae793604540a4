# Bug 412: a leader that cannot dial, or be dialled, keeps the lead and stops all writes

State: fixed

Found by the tester of the core.

## How it showed

A firewall dropped new connections to the leader, and left the old ones. The other two servers were then restarted in turn. They were a majority, in touch with every reflector, and answered 503 for good. That breaks D3 and D23.
Likewise, a leader that could open no connection reached no witness once the reflectors had restarted, and every write got 504.

## Cause

Each server calls the others over connections that it has dialled itself. The leader's heartbeats went over its old ones, so nobody suspected it. Detours dial afresh, and failed too.

## Fix

Five times a second the leader asks the others which members they have a connection to (`internal/store/reach.go`). It hands over the lead if for 2 s another server could confirm writes,
and either the leader cannot, or that server has more connections to and from the control servers. That only makes a server stand early, so its votes pass the same gate as any.

## Test

`TestALeaderThatLacksConnectionsGivesWay` has four cases. Without the fix all four printed `gave up waiting` in one run, and three in another. `TestOnlyABetterPlacedServerIsGivenTheLead` holds it to handovers that help.
The tester's `checks/run leader-that-` passed: all 56 writes were saved, in one run of each script.

## Cost

One more call between control servers, in `perch-store/6`. Writes still fail for a little over 2 s before the handover, and again if that server wins a later election.
