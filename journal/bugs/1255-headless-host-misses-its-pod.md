# Bug 1255: a host that reaches no reflector never hears of its new pod

State: fixed

Found by a tester (record-2).

## How it showed

A host was cut from the reflectors, and put in a pod whose edges it could reach. After 40 s it was still headless, and sent by old routes.

## Cause

Only a reflector told a host of its pod. With no session, a host asked the control servers for the roster alone.

## Fix

Such a host also polls the control servers for its pod, by a datagram of its own, and the answer over TLS has the pod behind the roster.
The statement has its own signature, as on a session. Nodes of 87a1b11d pass over both, so it needs no level.

## Test

`TestAHeadlessHostFindsTheEdgesOfItsNewPod`, and `checks/routing/headless-host-finds-the-edges-of-its-new-pod`, in which the host now followed a move in 0.3 s. The answer over TLS has no test of its own.

## Cost

A host with no reflector sends each control server two datagrams a poll, in place of one.
