# Bug 1465: a host that reaches no reflector and no control server never hears of its new pod

State: fixed

Found by a tester (record-6).

## How it showed

Such a host was put in a pod whose edges it could reach. After 20 s it was still headless, and sent by old routes.

## Cause

Only those servers told a host of its pod ([bug 1255](1255-headless-host-misses-its-pod.md)).

## Fix

A reflector gives the pod's signed statement to the helpers that ping the host, and they answer its pongs with it.
That left out an agent that is not ready, and a statement that fits no datagram: see [bug 1701](1701-pod-is-not-always-brought.md).

## Cost

One more datagram for each pong of a headless host that is in a pod.

## Test

`TestAHostThatReachesNoServerFindsTheEdgesOfItsNewPod`, and `routing/host-with-no-server-finds-its-new-pod`.
