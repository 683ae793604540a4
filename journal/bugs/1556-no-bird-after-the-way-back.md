# Bug 1556: the changelog's way back leaves a gateway with no BIRD

State: fixed

Found by a tester (ops-6), under a real systemd.

## How it showed

A gateway got the package of 87a1b11d, and was booted as the changelog said. BIRD failed with `Unable to match pattern /run/perch-gateway/*.conf`, and the gateway carried nothing.

## Cause

That release has [bug 1300](1300-no-bird-after-a-boot.md). To install it removes the file that fixes the bug, and the boot then shows it.

## Fix

The step first copies that file to `/etc/tmpfiles.d`.

## Test

`TestBIRDStartsAfterTheChangelogsWayBack` in `deploy`.
