# Bug 1228: a second restore drops its backup's edges, and says that they were removed

State: fixed

Found by a tester of the operator's tools (ops-3).

## How it showed

An older backup was restored by mistake, and then the newest. The edges that had joined between the two were called removed, and each had to be joined afresh. That broke D47, in 2 runs of 2.

## Cause

A restore took any later list of pods that lacked an edge for its removal. The first restore's list was such a one.

## Fix

A reflector now also notes the edges that a new epoch leaves out. A list of a later epoch shows no removal of those. An edge that any reflector saw removed stays so.

To go only by the removals that reflectors saw would bring an edge back whenever they had lost `pods.json`.

## Test

`TestASecondRestoreKeepsTheEdgesThatTheFirstLeftOut`, and `checks/run second-restore-keeps`.

## Cost

One more list in `pods.json`. A removed edge can come back in a second restore, if its own reflector never heard of the removal, and those that did have been replaced since the first.
