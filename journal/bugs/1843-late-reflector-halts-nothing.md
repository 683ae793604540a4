# Bug 1843: a reflector that alone holds a lost write halts nothing, if it returns 131,072 changes later

State: fixed

Found by the tester of the store's fixes.

## How it showed

`checks/run --long late-reflector-shows-a-lost-write`, in 2 runs of 2. A write was lost as in [bug 130](130-witness-is-outvoted.md). After 20 elections and 141,000 changes the reflector that knew returned, and the cluster went on. That breaks D16.

## Cause

The servers kept [old sums](131-all-resumed.md) only for absent hosts.

## Fix

From level 12 they keep them for control servers and reflectors too. After every 4,096 changes the leader tells the log which of those it cannot reach, if that has changed (`replica/away.go`).
The checkpoint that one control server shows another now has its anchor. What is left of bug 131 holds for members as for hosts.

## Test

The script passed in its one run since. `TestTheSumsAroundAMembersAbsenceAreKeptUntilItReturns` has the state's part. No test has a control server return so late.

## Cost

One more field in a command, and one commit when a member's absence or return is recorded. A member that stays away for over 100,000 changes adds 256 kB to the servers' state.
