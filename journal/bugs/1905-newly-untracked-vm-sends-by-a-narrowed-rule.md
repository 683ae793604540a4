# Bug 1905: a VM that becomes untracked sends by a rule in that was narrowed

State: fixed

Found by a tester, with real packets, at 6167ccd7.

## How it showed

A VM had `in` and `out to group logs`, and an open VM's host had no agent. `in` was narrowed to `in from group logs`, with a wait of 200, and the VM became untracked. 5 of 5 of its datagrams then reached the open VM, on ports that this had sent from. 87a1b11d passes none.

## Cause

`firewall/replies.go` counted a rule in that names any group, and the absent host then judged by the old `in`. The fix of bugs 1706 and 1707 caused this.

## Fix

The sender's host applies its present rules to the receiver's set. An untracked port has no flow to take that from. So while it sends the label of a tracked VM, it keeps the sender's set for each flow that it lets in. Its earlier flows count too, until they are swept.
To count only rules that name no group would have dropped the answers of every VM whose rules in and out both name its client's group.

## What it cost

Each packet that comes in at an untracked port takes one more lookup, or two while its tenant has labels or aliases. During the change the port's records take memory, as its flows did.
A host with no agent that lacks the VM's rule out to a group drops its answers to a client that has been silent for 3 minutes, or since the VM moved. By reading, 87a1b11d drops all of those.

## Test

`TestAVMThatBecomesUntrackedGetsNoRepliesByARuleThatWasNarrowed` and `TestBetweenTwoStatesPacketsFareAsBothSay` fail without the fix, and so does `security/untracked-vms-keep-to-their-rules` with `CASE=1`.
