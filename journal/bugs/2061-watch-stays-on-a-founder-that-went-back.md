# Bug 2061: a watch stays on a first server whose disk has gone back, and misses every change

State: fixed

Found by reading, and then shown on the real programs.

## How it showed

The first of three servers came back with the disk of its first day, cut off from the others. `perch watch` printed "watching on control-1, after seq 0", and nothing of a tenant that was then made.

## Cause

A stream's request was built apart from all others, and lacked the `Perch-Known-Roster` of [bug 9](09-founder-goes-back.md).

## Fix

One function sets the headers of both.

## Test

`TestAWatchPassesOverAFounderWhoseDiskHasGoneBack` fails without the fix, and so does `known/founder-with-old-disk-confirms-nothing` with `WATCH=1`.
