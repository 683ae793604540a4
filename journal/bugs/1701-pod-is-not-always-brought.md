# Bug 1701: a host with no server misses its new pod if its agent has restarted, or the pod's ids are scattered

State: fixed

Found by a tester who tried to break the fix of [bug 1465](1465-host-with-no-server-misses-its-pod.md).

## How it showed

25 s after it was put in a pod whose edges it could reach, such a host was still not ready, or sent by old routes.

## Cause

Only an agent that was ready was brought its pod, and only from a host in its table. A statement of over 1,300 bytes was not brought at all.

## Fix

Every host that answers a ping is brought its pod, in as many datagrams as that takes. The statement is signed, so the sender need not be known.

## Test

`TestARestartedAgentThatReachesNoServerFindsItsNewPod`, `TestAHostIsBroughtAPodThatFitsNoDatagram`, and `routing/host-with-no-server-finds-any-new-pod`.

## Cost

One datagram for each 1,200 bytes of the statement, at each pong of a host that has no reflector.
