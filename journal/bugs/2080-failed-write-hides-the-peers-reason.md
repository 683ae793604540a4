# Bug 2080: a failed write hides why the peer ended the session

State: fixed

Found by a developer, in a flaky test.

## How it showed

A node that was refused while it wrote logged "broken pipe", and not the peer's reason. `TestABadTrunkEndsAndHarmsNobodyElse` reads such reasons, and failed once at a load average of over 200.

## Cause

A failed write closed the socket at once, which discarded the reason that the kernel held.

## Fix

A write that fails because the peer has closed leaves the end of the session to the reader, which gets the reason first. A session that nobody reads is closed after 1 s.

## Test

`TestAFailedWriteDoesNotHideThePeersReason` fails without the fix.

## Cost

None was measured.
