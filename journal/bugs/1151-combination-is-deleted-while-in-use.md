# Bug 1151: a combination of groups is deleted while packets and flows still name it

State: fixed

Found by a tester (packets-5, packets-9, operator-3).

## How it showed

The only VM in `web,debug` left `debug` as its agent died, and connected hosts dropped all that `from group web` allowed. A server's answers on a quiet connection were dropped once its client's old combination had gone.
After a restore, a headless host was brought a VM in a combination that it had deleted, and closed its port.

## Cause

A combination was deleted with its last VM. But a kernel with no agent goes on sending its id, and a flow keeps its peer's.

## Fix

From level 12 a combination stays when its last VM leaves, for as long as one of its groups exists. Such idle ones have limits of their own, past which the oldest are deleted, so they get no write refused.

## What it cost

Hosts keep and compile up to as many sets and rules again. An id is still lost after 4,096 later ones of its tenant have become idle, or a whole round of ids after one of its groups was deleted.

## Test

`TestACombinationOutlastsItsLastVMAndAllButOneOfItsGroups`, `TestIdleCombinationsAreBoundedAndGetNoWriteRefused`, and in `security/`: `absent-hosts-vm-keeps-a-group-that-it-stays-in`, `connection-outlasts-its-clients-old-groups`, `restore-keeps-a-headless-hosts-grouped-vm-reachable`.
