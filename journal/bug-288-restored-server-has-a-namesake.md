# Bug 288: a restored server that was never started takes over a healthy cluster that has a server of its name

State: fixed

Found by the tester of the fix of [bug 277](bug-277-restored-server-asks-too-few.md).

## How it showed

`checks/run restored-server-has-a-namesake`. A restore made control-4 and was not started. The old servers came back, and another machine joined them as control-4.
When the restored machine booted, a confirmed VM was gone, a revoked token worked, and the old servers stopped.

## Cause

The first start took a roster with its own name for proof that it had begun before, and skipped the checks of [bug 251](bug-251-restored-server-starts-late.md).

## Fix

Only the file `started` in its own node directory proves that.

## Test

`TestARestoredServerDoesNotStartAfterAnotherRestore` printed `it never came true that the first refuses to start` without the fix. The script passed, in its one run.

## Cost

A server that dies in the moment of its first start, once a reflector has heard of it, does not start again. Run the restore afresh, under another name.

## Second reading

On real processes. The restored server refused to start, and again at a second try, both beside the running cluster and with its servers down. That was one run each. A death in the moment of the first start was not tried.
