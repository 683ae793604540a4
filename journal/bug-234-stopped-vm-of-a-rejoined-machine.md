# Bug 234: a stopped VM is heard again when its removed host's machine joined afresh

State: open

Found by the tester of routing.

## How it showed

With Linux, a VM was stopped on a host whose agent was dead, and its guest ran on. The host was removed, and its machine ran `perch join`, with no boot. Until the new agent was ready, every host took that guest's packets again. That broke D54.

## Cause

The removal ends the stop's tombstone. The new host gets the same address and the same block, and [the check of a host that is down](bug-32-stopped-vm.md) takes its whole block.

## Fix

None yet. In one attempt, a table remembered the addresses of the hosts that it had seen removed, and the kernel took nothing in the block of a new host there until that had been up.
The tester's script passed with it. But `TestEveryStepIsSafe` failed, as it requires that a host which is down is heard for its whole block. That rule would have to change, and be read by somebody else.
The attempt also left out an agent that has restarted or taken a snapshot since the removal. For a whole fix, the reflectors would have to say which hosts have never been up.

## Test

`TestAMachineThatJoinedAfreshIsNotHeardBeforeItHasBeenUp` is expected to fail. The tester's script is `checks/run rejoined-machine-is-not-heard`.

## Cost

None.

## Second reading

Only this file was read. There is no fix to try.
