# Bug 1126: most flows are lost when a host's VMs move at once

State: partly fixed. No flow is lost, but the last are late

Found by a tester (packets-3).

## How it showed

30 VMs with 25,000 flows each moved to one host. After 20 s, 57 to 82% of the flows still got no reply.

## Cause

Each VM had its own window, and repeated a datagram every 100 ms. The new host imported them one at a time, repeats too, in the goroutine that reads pings. The sender gave up after 15 s, whatever its progress.

## Fix

All VMs share one window for each host, and repeats back off. Eight goroutines import, and a repeat of a datagram that still waits is dropped. Only a datagram that goes unanswered for 10 minutes ends a handover. The datagrams' format is the same.

## Test

`TestAHandoverGoesOnWhileItMakesProgressAndHoldsUpNoPing`, `TestTheFlowsOfAWholeHostMoveAtOnce`, `TestFlowsOutlastAnUpgradeAndMoveBetweenReleases`, and `checks/security/flows-of-a-whole-host-move-with-its-vms`.

## What is left

That script also wants every flow within 3 s, and has never passed. On 8 cores, at a load average of 21, it lacked 612 of 3,000 sampled flows after 3 s, and none after 4 s.
Two importers in place of eight were slower. A profile has the largest part of the new host's time in Linux's writes to the trie, which has one lock for all ports.
`TestTheFlowsOfAWholeHostAreImportedInTime` is the expected failure, and times only those writes.
