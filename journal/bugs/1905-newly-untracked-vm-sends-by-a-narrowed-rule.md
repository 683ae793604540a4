# Bug 1905: a VM that becomes untracked sends by a rule in that was narrowed

State: open

Found by a tester, with real packets, at 6167ccd7.

## How it showed

A VM had `in` and `out to group logs`, and an open VM's host had no agent. `in` was narrowed to `in from group logs`, with a wait of 200, and the VM became untracked. 5 of 5 of its datagrams then reached the open VM, on ports that this had sent from. 87a1b11d passes none.

## Cause

By reading, `mayBeAsked` in `firewall/replies.go` counts a rule in that names any group, and the absent host then judges by the old `in`. The fix of bugs 1706 and 1707 caused this. It stays, as those leaks took fewer conditions.
The cure to try counts only rules that name no group. That would drop some answers during such a change.

## Fix

None has been tried.

## Test

`TestAVMThatBecomesUntrackedGetsNoRepliesByARuleThatWasNarrowed` is expected to fail, and so is `security/untracked-vms-keep-to-their-rules` with `CASE=1`.
