# Bug 1901: `perch vm groups` undoes a change of `untracked` that is made at the same moment

State: partly fixed. With `--key` it still can

Found by a tester, by reading.

## How it showed

Against a mock server, on which a rival made the VM untracked just after the command had read it. The command made it tracked again.

## Cause

The API's write replaces both the groups and `untracked`. To keep the second, the command read it and wrote it back with no condition. 87a1b11d always cleared it.

## Fix

The write has the seq that was read as its `If-Match`, and the command begins again if that fails, for up to 15 s.
A first form gave up after ten tries, and a tester saw 47 of 120 commands fail with 24 at once on one VM.

That cannot be done under the caller's own key. A key stands for the whole request, its condition too, and a repeat of the command reads a later seq. So the repeat would get 422 `key_reused`, where it is owed its first answer.
The rest needs an op that leaves `untracked` alone, which the API does not have.

## What it cost

A read and a write more for each rival change.

## Test

`TestAChangeOfGroupsUndoesNoRivalsUntracked` fails without the fix. `TestAChangeOfGroupsWithAKeyUndoesNoRivalsUntracked` is expected to fail.
