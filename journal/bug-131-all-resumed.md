# Bug 131: every server and reflector is resumed, and a host that holds a lost write cannot show it

State: open

## How it showed

By reasoning, as part of [P3](bug-P3-nobody-knows.md), and then in a test of the state alone. It is no part of what cannot be fixed, for a node that knows is running.

## Cause

A checkpoint names a change by its number, its branch and its Raft term. Servers that are resumed with their memory begin no branch, and their leader may keep its term.
If they make as many changes as were lost before a host that has those dials a reflector, its checkpoint looks like one of theirs. The host keeps the lost routes, and misses their replacements.

## Fix

None was tried, for want of time. Each checkpoint would need a hash of the history up to it, and servers would have to keep that hash for every recent change. Reflectors would have to ask them about each host that connects.
That changes the sessions' protocols and the intent's format, and needs a run at 4,000 hosts.

## Test

`TestAHostShowsALostChangeThoughTheSameLeaderHasPassedIt` is expected to fail.

## Cost

None known.
