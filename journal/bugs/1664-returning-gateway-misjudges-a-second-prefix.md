# Bug 1664: a gateway that returns misjudges its part in a second prefix

State: fixed

Found by a tester (conn-2, conn-7, conn-10), with a real BIRD.

## How it showed

It made itself a member where the operator had made it a standby. It joined a prefix that had been given to another VM, or made anew for one. With an empty disk it stayed out of one that it had left.
And a retired gateway's VM that was stopped and started again still counted as a gateway, so its prefixes were not announced.

## Cause

It took any lesser role for its own doing, and only its own disk knew what it had left. Nothing had it read the tenant again at a former gateway's stop.

## Fix

- A prefix's last VM keeps its role, and a role in which a gateway finds itself after it has left is the operator's.
- It does not join a prefix that had only gateways, and now has only other VMs.
- It tells the other gateways what it leaves, and they tell it when it returns.
- A stop in the stream of changes ends a VM's time as a gateway.

## Cost

A prefix that is given to another gateway alone, while this one is out, is still joined again: the write changes nothing that shows. And a gateway that is out forgets a prefix if the operator adds a plain member, and the other gateways then leave.

## Test

`TestAGatewayGoesBackOnlyWhereAGatewayTookItOut` and `TestAVMThatIsStoppedAndStartedAgainIsNoGateway` in `internal/gateway`, and the five cases of `gateway/gateway-keeps-the-operators-roles`.
