# Bug 1126: most flows are lost when a host's VMs move at once

State: partly fixed. No flow is lost, but on a busy host the last can be late

Found by a tester (packets-3).

## How it showed

30 VMs with 25,000 flows each moved to one host. After 20 s, 57 to 82% of the flows still got no reply.

## Cause

Each VM had its own window, and repeated a datagram every 100 ms. The new host imported them one at a time, repeats too, in the goroutine that reads pings. The sender gave up after 15 s, whatever its progress.

## Fix

All VMs share one window for each host, and repeats back off. Eight goroutines import, and a repeat of a datagram that still waits is dropped. Only a datagram that goes unanswered for 10 minutes ends a handover. The datagrams' format is the same.

## Test

`TestAHandoverGoesOnWhileItMakesProgressAndHoldsUpNoPing`, `TestTheFlowsOfAWholeHostMoveAtOnce`, `TestFlowsOutlastAnUpgradeAndMoveBetweenReleases`, and `checks/security/flows-of-a-whole-host-move-with-its-vms`.

## Where the time went

That script also wants every flow within 3 s. `perf record` and counters in a patched agent, on 8 shared cores at load averages of 120 to 520, showed these. The trie's one lock, which had been blamed, was not the first.

| Cost | Cure |
|---|---|
| The old host read each flow with two system calls: two fifths of the agents' time | 256 in one call |
| 64 datagrams of 15 flows for each round trip | 256, and from level 12 a flow is sent as its difference from the one before, so about 60 fit |
| Importers spent half their time outside the import, and queued for the agent's lock and the socket's | One goroutine sends, and the table is asked ten times a second |
| The library's reflection: a third of an import | Direct system calls |

Two guesses were wrong: that the lab's agents had one processor, and that one importer would beat eight. By itself, an import of 750,000 took 2.4 and 4.1 s with one, and 0.9 and 1.3 s with eight.
`TestTheFlowsOfAWholeHostCrossASlowRoundTripInTime` has the second row.

The script then passed for the first time, at a load average of 23. Without the third row's cure it had failed three runs, at 113 to 205.

## What is left

The time still grows with the flows, and needs processors. `TestTheFlowsOfAWholeHostAreImportedInTime` is the expected failure.
Two designs would not wait for the copy, and neither was built. To pass what could be a reply meanwhile would pass forbidden packets, and the sender's host cannot vouch for a flow that it has lost too, as in this script.
To fetch a flow when its packet comes would still lose that packet, as the program cannot hold one back.
