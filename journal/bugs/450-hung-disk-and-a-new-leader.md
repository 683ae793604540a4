# Bug 450: a control server whose disk hangs cannot forward writes to a leader that has joined since

State: fixed

## How it showed

Found by the tester of the operator's tools. One control server's disk hung, and the other two were replaced. From then on it answered 503 to writes, in 2 runs of 2. With a sound disk it forwarded them.
That breaks D18. Nothing is lost, and the Go client goes on to another server. It is what [bug 401](401-hung-disk-and-a-new-roster.md) left.

## Cause

A member takes a roster only after its save has returned (`Offer` in `internal/node/roster.go`), and its links follow that roster. So it has no link to a server that joined after the disk hung.

## Fix

The links keep the newest signed roster that their pings have brought, in memory (`internal/store/link/heard.go`). The server dials by it, looks for the leader in it, and counts the answers to a write by it.
What it tells others is still the roster that it has tried to save, for they take that to be on its disk.

## Test

`TestAServerWhoseDiskHangsReachesOneThatJoinedSince` failed without the fix: no call reached the new server. The tester's script, `checks/run hung-server-forwards-to-a-new-leader`, passed in its one run with it.

## Cost

One more check of a signature for each new roster.
