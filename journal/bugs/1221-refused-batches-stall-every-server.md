# Bug 1221: one tenant's small, refused batches stall every control server

State: fixed

Found by the tester of the API (api-1).

## How it showed

64 VMs shared 1,024 prefixes. Twice a second their tenant sent an atomic batch of under 3 KB, which stopped them and one VM that did not exist.
Another tenant's writes got 503 or 504, or took up to 19 s, and the sender got no 429. That broke D3, D13 and D34, in 3 runs of 3.

## Cause

Admission counted 65 ops. Each server rewrote a prefix 65,536 times under its lock, and then took that back, so the work could be asked for again at once.

By reading, other ops had the same fault. The deletion or an edit of a group walks through all that refers to it. A new group or combination in an atomic batch
can pass thousands of ids that are in use. An op can name 64 groups or 64 members, and a tenant's deletion drops all its objects.

## Fix

`State.Weigh` estimates each op's work before it is proposed, with what earlier ops of its batch add. A batch that is too much gets 413, and never enters the log.
Each server weighs every command that it applies, saved or refused, and charges the op's tenant. A heavy op waits until its tenant's debt is paid, or gets 429: see `admission/work.go`.
That wait comes first. Behind the search for hosts that are in the way, and the rehearsal of a change of groups, it let refused requests do both for nothing.

The estimate is no part of the log, so this needs no new level. To charge only afterwards would leave the first stall of 1.7 s.
To weigh the ops within the existing window was not tried: its credit of 6,000 changes is 1.5 MB, which is 5 s on the links of bug 1222.

An estimate can be outdated by a write that commits in between. That op then runs at its true cost once, and is charged for it.

## Test

`TestABatchThatIsTooMuchWorkNeverEntersTheLog`, `TestATenantPaysForRefusedWorkOnEveryServer`, `TestRefusedWorkIsChargedToo`, `TestOpsOnAGroupThatMuchDependsOnAreHeavy`, `TestABatchThatGets429IsNotRehearsedEither`, and `checks/run refused-batches-stop heavy-floods`.

## Cost

Batches that were taken before are refused, and must be split: [api.md](../../docs/api.md#heavy-writes) has the limits. Heavy single writes can get 429 below 1,000 a second.
