# Bug 1709: since bug 1620's fix, a prefix's fragments can part from their first

State: open

Found by a tester, with real packets, at 60407a89.

## How it showed

3 of 20 UDP datagrams arrived, where 87a1b11d delivers all: if the later fragments came 2.3 s late, between ESP fragments with the same identification, or after a first that was overtaken and duplicated.

## Cause

By reading, in `followFirstFragment`: the entry expires, its key lacks the protocol, and the first copy clears `overtaken`. That fix also departs from N75, by which fragments go by their addresses alone.

## Fix

None has been tried.

## Test

`TestFragmentsThatComeSecondsAfterTheirFirstFollowIt` is expected to fail, and so is `routing/fragments-by-one-host-arrive-whole`.
