# Bug 1304: a gateway that is stopped or parked goes on announcing, and one whose interface is down stays in

State: fixed

Found by testers (connectors-4, and a lead).

## How it showed

70 s after `perch vm stop`, with the guest still running, the router sent by it, and about half of 40 incoming flows were lost.

## Cause

A 404 for its own VM counted as a failed read, so it kept the prefix in which it was listed. It looked neither at whether the VM was parked, nor at its interface.

## Fix

That the VM, the tenant or the prefix is gone is an answer. The gateway reads again at each change of its VM, and announces only while that is placed and listed.
It leaves while its interface is down. A process that has never found the VM's address on an interface changes no prefix, as it may run in the wrong machine.

## Test

`TestAGatewayThatIsCutFromItsTenantAnnouncesNothing` in `harness/traffic`, with real BIRD.
