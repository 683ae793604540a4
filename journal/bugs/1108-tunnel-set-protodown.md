# Bug 1108: a tunnel that is set `protodown` is never put right

State: fixed

Found by a tester, with real packets (client-7).

## How it showed

After `ip link set perch0 protodown on` the host's VMs sent nothing to other hosts. Status exited 0, and a restart of the agent did not help.

## Cause

The agent asked only whether the device was up, and in no bridge.

## Fix

That state counts as drift, and the agent makes the tunnel anew. It cost nothing.

## Test

`TestATunnelThatIsSetProtoDownIsPutRight` fails without the fix.
