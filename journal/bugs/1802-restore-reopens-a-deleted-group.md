# Bug 1802: a restore gives a group that was deleted, or made again, the backup's wider rules

State: fixed

Found by following a tester's lead, on real processes.

## How it showed

After a backup, one group was deleted and made again without its rule in. Another lost that rule, and was then deleted. The restore gave both their rule back.

## Cause

The restore [narrows each group](1225-restore-brings-back-old-rules.md) by the rules that the reflectors have for its id. They forgot a deleted group, and one that is made again has another id.

## Fix

Reflectors keep the last rules of deleted groups, in their file too. They also tell the digest of each group's name, and a backup's group keeps only what the last one of its name allowed.
A tester found that this at first missed one that had been deleted too (`security/restore-keeps-a-twice-deleted-group-narrow`).

## What it cost

Up to 1 MiB at each reflector, past which it forgets the oldest. A group that was emptied before its deletion comes back empty, unless `--reopen` is given.

Reflectors hear no names below level 12, so a group that was made again then stays a case of bug 1225.

## Test

`TestARestoreOpensNoGroupThatWasDeletedOrMadeAgain` fails without the fix. A tester's script is `security/restore-keeps-a-remade-group-narrow`.
