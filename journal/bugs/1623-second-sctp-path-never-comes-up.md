# Bug 1623: the second path of an SCTP association never comes up under rules with no port

State: partly fixed. A forbidden path that no host knows can come up again

Found by a tester, with two real guests (ops-4). The fix of [bug 1120](1120-first-group-keeps-a-forbidden-connection.md) caused it.

## How it showed

A client with `out sctp` and a server with `in sctp` had two interfaces each. The second path stayed unconfirmed, and the association ended when the first failed.

## Cause

Only the first path has an INIT. The second looked like the middle of a connection, whose opener no host knew.

## Fix

A HEARTBEAT that a rule lets in begins a flow, if no rule would let its answer out. A HEARTBEAT ACK that no rule lets in confirms the flow of the heartbeat, unless the other host knows that its own VM opened that.
Neither counts if the port's rules have changed since it first saw the path.

The first fix believed every heartbeat. A tester (host-2) showed that between open VMs the server's can come first, so that a later group kept a forbidden path, or cut an allowed one.

## What is left

A path that neither host knows looks just like a new one. So it comes up if the rules allow the end that sends a heartbeat to open it, though the other end did, by a rule that has since gone. That is as in 87a1b11d.
It takes lost flows, or a move or 3 minutes of silence on a path that came up while either end could open it.

No host can refuse it. Take a VM with `out` and an open one, whose hosts have no flow. In one history the first opened an association in another tenant, and this is its new path. In the other the second opened it, by a rule that has gone.
The rules, the flows and the heartbeats are the same, and the first must pass.

If such a path's rules are then narrowed to one direction with no port, it is cut, as in [bug 1130](1130-connection-that-no-host-knows.md).

## Test

`TestAFurtherPathOfAnAssociationComesUp` fails without the fix. `TestAPathWhoseServerSentTheFirstHeartbeatIsNotTakenForItsOwn` has the second find, and the expected failure.
The testers' scripts are `second-sctp-path-comes-up` and `sctp-path-follows-its-association`, in `checks/security`.
