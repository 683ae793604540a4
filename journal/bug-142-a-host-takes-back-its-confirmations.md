# Bug 142: a stolen host stays up, and keeps every change from counting as converged

State: open

## How it showed

By reading the fix of bug 62, though the hole is older. A host says that it has every change, and straight afterwards that it has none.
After 30 s it was still up, and still reported as having settled nothing. The threat model allowed it 13 s.

## Cause

Any one good report of progress keeps a host up for 3 s. The control servers are told only the last.

## Fix

None. No route is wrong or late for it, and writes are not paced by one host. Two cures were thought through, and not built:

- To keep a host to its best word would let `converged_seq` pass an honest agent that has restarted with an empty table.
- To count a step back against a host would hit the whole fleet, which steps back whenever a host returns that owes an old route.

Neither would save a single wait, which lasts 4 s: a host that stays 9 s behind breaks no rule.

## Test

`TestAHostThatTakesBackEachConfirmationGoesDown` is expected to fail: `after 30 s the host is still up, and is reported to have settled seq 0 of 10`.

## Cost

None known.
