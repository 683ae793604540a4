# Bug 1252: a key that is used again moves some VMs, and reports all

State: fixed

Found by a tester (connectors-9).

## How it showed

`perch vm move n3/upf host-2 --key K`, a move back, and then `perch vm move n3/upf n6/upf host-2 --key K` exited with 0, and left one VM on each host.

## Cause

Each op had a key of its own, and the first had `K`. That op was answered as a repeat, and the second was new.

## Fix

`--key` is the batch's `Idempotency-Key`, which the server holds to one request. The Go client has `AtomicWithKey` for that.

## Test

`internal/cli/testdata/whole.txtar`, and `checks/api/key-of-a-move-moves-no-other-vm`.

## Cost

A command with several VMs that 87a1b11d's `perch` saved is refused, and not repeated, if this release's sends it again with the same key.
