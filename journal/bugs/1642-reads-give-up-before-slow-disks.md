# Bug 1642: traces, and reads on a slow follower, give up while writes succeed

State: fixed

Found by the tester of the core.

## How it showed

`checks/run slow-disks-fail-no-request`. A follower whose syncs took 1.2 s refused reads. With 0.3 s for everybody's syncs, so was a reader's trace (`CASE=trace`). Moves through the same server succeeded.

## Cause

A follower had 2 s to apply a read's entry, which waits for several of its syncs. A trace had 0.5 s for its barrier, even if its caller could not do without one.

## Fix

A follower that is at work now has as long as the request, and such a trace has 3 s. So has that of an admin on the server's machine who cannot read its disk (`checks/run local-admin-waits`).

## Test

`TestAFollowerWithASlowDiskFailsNoRead`. Only the script tries the trace.

## Cost

With no majority, a trace from another machine is refused after up to 3 s, in place of 0.5 s.
