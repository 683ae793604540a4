# Bug 1623: the second path of an SCTP association never comes up under rules with no port

State: fixed

Found by a tester, with two real guests (ops-4). The fix of [bug 1120](1120-first-group-keeps-a-forbidden-connection.md) caused it.

## How it showed

A client with `out sctp` and a server with `in sctp` had two interfaces each. The second path stayed unconfirmed, and the association ended when the first failed.

## Cause

Only the first path has an INIT. The second looked like the middle of a connection, whose opener no host knew.

## Fix

A HEARTBEAT that a rule lets in begins a flow, if the port has none whose opener it knows. Its HEARTBEAT ACK confirms the sender's flow, unless the other host knows that its own VM opened that.

## What it cost

An association that neither host knows looks just like a new path. So it goes on if the rules allow the end that sends a heartbeat to open it, though the other end did, by a rule that has since gone.
That takes lost flows at the server, and lost flows or an untracked port at the client. It is the other side of [bug 1130](1130-connection-that-no-host-knows.md), and is as in 87a1b11d.

## Test

`TestAFurtherPathOfAnAssociationComesUp` fails without the fix. `checks/security/second-sctp-path-comes-up` is the tester's script.
