# Bug 1826: a host with no agent stays down after a cut, if the other agents have restarted

State: fixed

Found by a tester, with real packets.

## How it showed

In a rolling restart one agent stayed away. Its host was then cut off for 7 s, and its VMs were not reached again after the heal.

## Cause

A helper counted an echo only from a host that its own process had seen up, or that it still sent to.

## Fix

It also counts one from a host that it or its kernel has had as up or headless, unless an epoch has begun since.

## Test

A case of `TestAKernelsEchoSpeaksOnlyForAnAgentThatCannot` fails without the fix. `routing/absent-agents-host-returns-from-a-cut` is the tester's script.
