# Bug 1901: `perch vm groups` undoes a change of `untracked` that is made at the same moment

State: partly fixed. With `--key` it still can, below level 12

Found by a tester, by reading.

## How it showed

Against a mock server, on which a rival made the VM untracked just after the command had read it. The command made it tracked again.

## Cause

The API's write replaces both the groups and `untracked`. To keep the second, the command read it and wrote it back with no condition. 87a1b11d always cleared it.

## Fix

The write has the seq that was read as its `If-Match`, and the command begins again if that fails, for up to 15 s.
A first form gave up after ten tries, and a tester saw 47 of 120 commands fail with 24 at once on one VM.

That cannot be done under the caller's own key. A key stands for the whole request, its condition too, and a repeat of the command reads a later seq. So the repeat would get 422 `key_reused`, where it is owed its first answer.
So with a key the command sends `keep_untracked`, and the log leaves `untracked` alone. Level 11 has no such op, as its servers may run 87a1b11d. There the command still reads and writes with no condition.

## What it cost

A read and a write more for each rival change. A new field of the API, and a byte for each op in a command of level 12.

## Test

`TestAChangeOfGroupsUndoesNoRivalsUntracked` fails without the fix. `TestAChangeOfGroupsWithAKeyUndoesNoRivalsUntracked`, at level 11, is expected to fail.
`TestAChangeOfGroupsCanKeepUntracked` covers the op.
