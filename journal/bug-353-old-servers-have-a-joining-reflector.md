# Bug 353: after a restore, old servers confirm writes with a reflector that was still joining

State: partly fixed

Found by a second reader of bug 251's fix.

## How it showed

A site with all control servers, and a reflector that had joined but never run, was cut off. A restore elsewhere needed no `--forget`. Then that reflector was started.
The old servers answered 200 to a new tenant, and after the cut it got 404. That breaks D47 and `saved`.

## Cause

The restore and its server's first start asked only the reflectors that count. One that was `joining` stayed in the new roster, and got no bar. The old leader let it count, as all its servers agreed, and its note then confirmed writes.

## Fix

Both now ask every reflector of the roster. One that is joining must answer or be named with `--forget`, and shuts out the old servers like the others.

**What is left.** A reflector may join the old servers behind the cut, where the restore cannot hear of it. To those servers that is just like the death of all their reflectors, and they must then take a new one.
To refuse it would leave a cluster whose reflectors are dead with no way on but to accept a loss of data. This is [bug P9](bug-P9-old-site-with-a-forgotten-reflector.md) by another road.

## Test

`TestAJoiningReflectorShutsOutTheOldServersToo` fails without the fix, as the restore goes ahead. `TestOldServersConfirmNothingWithAReflectorThatTheRestoreNeverKnew` shows what is left, and is expected to fail.
The reader's script is `checks/run old-servers-have-a-joining-reflector`. It took for granted that the restore goes ahead. Now it also takes a refusal that names that reflector, and then looks for the write on the old servers. It passed in its one run with the fix.

## Cost

A restore refuses while a reflector that has joined is not running, until it is started or forgotten. To forget one that never counted revokes no token.

## Second reading

The reader who found it checked the change to the script: it passes with the fix, and the old code still fails it.
