# Bug 1220: a restore revives the edges of a pod that has ended

State: fixed

Found by the tester of the operator's tools (operator-4).

## How it showed

A pod's edges were all removed while one reflector was down. After a restore from an earlier backup, that reflector's edge was up and carried two hosts' sessions,
though two reflectors of three had heard of its removal. That broke N34, in 3 runs of 3.

## Cause

A pod that has ended has no signed statement. For those, the fix of bug 771 believed only the edge's own reflector.

## Fix

Any reflector's list counts, if it is newer than the backup's pod and lacks the edge.

A vote of the reflectors would still fail when only one had heard. A signed last statement needs a new level, and would not help a cluster that has yet to finish its upgrade.

## Test

`TestARestoreRevivesNoEdgeOfAPodThatEndedWhileItsReflectorWasDown`, and `checks/run restore-keeps-the-edges`.

## Cost

A stolen reflector can have a restore remove any edge. The restore names those, and their hosts go to the reflectors directly. It could already have a restore revoke every token.
