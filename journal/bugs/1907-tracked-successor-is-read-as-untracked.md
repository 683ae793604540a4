# Bug 1907: the tracked successor of a VM that became untracked cannot answer a host with no agent

State: fixed

Found by a tester, with real packets, at 6167ccd7.

## How it showed

A VM became untracked. An untracked client's host got that label, and lost its agent before the label had settled. The VM was replaced by a tracked one, and none of 5 answers reached the client. 87a1b11d delivers all.

## Cause

`Label.Redefined` returns nothing for such a label since f6e7ffe4, so a start no longer passes over the address. The absent host still reads it as untracked.

## Fix

A start passes over an address whose label is of that kind. The label stays for one more step, until every host has stopped reading it.
A VM that chooses the address, or whose block has no other, is left to [bug 891](891-new-combination-is-unknown.md): no server can tell whether an absent host has the label, and each choice is dropped by one of the two.

## What it cost

A VM that only becomes untracked is fed to every host once more.

## Test

`TestATrackedVMAvoidsTheAddressOfOneThatBecameUntracked` fails without the fix, and so does `security/untracked-vms-keep-to-their-rules` with `CASE=3`.
