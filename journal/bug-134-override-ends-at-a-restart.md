# Bug 134: after an override that did without the reflectors, a restart makes the servers wait again

State: open

## How it showed

It was left over from [bug 53](bug-53-override-needs-a-reflector.md). With one server and every reflector gone, the other two are overridden, take writes, and restart. Writes then get 503, which says what is awaited.

## Cause

A server that starts cannot tell whether its disk is current, and nobody is left who could say.

## Fix

None was tried. To keep the override on the disk would let an old snapshot of that disk pass too, and so lose writes that were confirmed since. A second override loses nothing, and uses up an epoch or two.

## Test

`TestAnOverrideDoesWithoutReflectorsAfterARestartToo` is expected to fail. It also shows that the second override keeps the writes.

## Cost

None known.
