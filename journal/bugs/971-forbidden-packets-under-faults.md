# Bug 971: forbidden packets pass while groups change under faults

State: fixed

Found by `security/groups-hold-under-faults`, and at first blamed on the check's model.

## How it showed

Seed 68945 passed 55 forbidden packets, and seed 71636 passed 1,292. Run twice more each, with every packet's times kept, they passed 52 and 113 in one run each, and none in the other.

## Cause

It is [bug 1121](1121-udp-flow-outlives-its-rule.md). Each leak was a steady stream on one UDP port, for up to 6 s. In the two that were traced, the packet before the first forbidden one was sent while the edit that ended its rule was on its way.
Its echo came after the edit, and turned the flow round. So the requests went on as replies. A busy machine delays echoes, which made it look like overload.

## Fix

That of bug 1121: a packet never takes over a flow whose rule has gone.

## Test

`TestALateAnswerDoesNotReviveAFlowWhoseRuleHasGone`, and the check itself, which is unchanged.

## Twelve seeds under load

At f3440660, with load averages of 44 to 133, each of these seeds passed its one run: 68945, 71636, 27754, 10925, 70818, 5476, 872, 19107, 36144, 32212, 33731, 37307. The last ten were drawn at random.
