# Bug 1907: the tracked successor of a VM that became untracked cannot answer a host with no agent

State: open

Found by a tester, with real packets, at 6167ccd7.

## How it showed

A VM became untracked. An untracked client's host got that label, and lost its agent before the label had settled. The VM was replaced by a tracked one, and none of 5 answers reached the client. 87a1b11d delivers all.

## Cause

By reading, `Label.Redefined` returns nothing for such a label since f6e7ffe4, so a start no longer passes over the address. The absent host still reads it as untracked.

## Fix

None has been tried.

## Test

`TestATrackedVMAvoidsTheAddressOfOneThatBecameUntracked` is expected to fail, and so is `security/untracked-vms-keep-to-their-rules` with `CASE=3`.
