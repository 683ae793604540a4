# Bug 2000: a VM that awaits its flows gets no answers from an untracked server

State: partly fixed

Found by a tester, with real packets.

## How it showed

A client with only `out` was parked and came back to the same host, or its port was reset, or it was moved off a host with no agent. None of 10 new UDP flows got an answer from an untracked server with a rule out to its group. 87a1b11d delivers all after the park.

## Cause

Each wiring began a wait of 10 minutes for the VM's flows, even if they had never left. During that wait, a datagram from a flow's opener does not pass as a reply ([bug 1121](1121-udp-flow-outlives-its-rule.md)). An unsettled one counts as such ([bug 1808](1808-untracked-answer-takes-a-flow-over.md)).

## Fix

A VM whose route has led to no other host waits for nothing.
While a VM does wait, an unsettled datagram counts as an answer if its two ports differ, and its sender's rules name its source port and not the other.

## What it cost

Two more searches of rules for the first such answer in a flow. Bug 1121 can show, until the flows have come, for a client with a rule out to a group that sends from a port which its own rules in name.

## What is left

Other such answers are dropped until the flows have come. That takes 10 minutes if the old host is down, or if the VM was parked with no flow for over a minute, or came back to a host whose agent had restarted.
To this host they are the same as the forbidden requests of bug 1121, and the header has no bit left. The drop was chosen over the leak.

## Test

`TestAVMThatRanNowhereElseKeepsWhatIsKnownOfItsFlows`, `security/returned-vm-gets-its-replies`, and `TestAVMThatAwaitsItsFlowsGetsAnUntrackedServersAnswers`, whose last case is expected to fail.
