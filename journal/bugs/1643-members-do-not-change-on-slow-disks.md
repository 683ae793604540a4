# Bug 1643: with syncs of 0.4 s, no member can join, and no removal is confirmed

State: partly fixed. The change now finishes, but its first requests still get 504

Found by the tester of the core.

## How it showed

`checks/run members-change-with-slow-disks`. Every move was saved. A removal got 504 in 7 tries of 7, although the member was gone, and `perch join` gave up. That breaks D1 and D21.

## Cause

A change of members has several commits in a row, which together took over a request's 4 s. Each repeat began with the first.

## Fix

The change goes on after its request has got 504, and a repeat on that server waits for it (`internal/control/membership/jobs.go`).
The leader gives a forwarded change 4 s in place of 2 s. `perch join` asks for another 15 s if the outcome is still unknown.

**What is left.** The commits are as many as before. In two runs the removal got 504 two and three times, and then 200, and the join succeeded.
We tried to leave out the empty entry with which `reseat` begins, where a later one of that term is applied. The store's own test then passed in 3 runs of 3. But in one run of the script the removal still got 504 three times, so that was not kept.

## Test

`TestARepeatGetsTheAnswerOfAChangeThatOutlastsARequest`. Only the script has the whole path, and it still fails, as it allows one 504.
`TestAMemberIsRemovedInOneRequestOnSlowDisks` is expected to fail.

## Cost

A change of members that got 504 can take effect up to 30 s later. A removal checks its token before each attempt of 4 s. Below level 12, a join that goes on like that can meet a rival on its own server ([bug 447](447-rival-joins.md)).
