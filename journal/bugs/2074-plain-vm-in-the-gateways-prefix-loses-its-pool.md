# Bug 2074: gateways withdraw the prefixes of a plain VM that is in their own `--prefix`

State: open

Found by a tester, with a real BIRD.

## How it showed

A VM that had never run `perch gateway` was made a standby of the default route. None of 40 flows reached its pool. 87a1b11d announces that.

## Cause

Every VM of a gateway's own prefix counts as a gateway, and no prefix that names a gateway is announced.

## Fix

None was tried. A gateway that has yet to start, runs 87a1b11d, or is cut off by its groups is as silent as a plain VM. To count only those that have spoken would announce its ways out, whose packets would circle.

## Test

`TestAPlainVMInTheFirstExitKeepsItsPrefixAnnounced` is expected to fail, and so is `gateway/plain-standby-of-the-gateways-own-prefix`.
