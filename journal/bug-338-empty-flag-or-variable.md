# Bug 338: an empty flag or variable sends a command to the usual cluster, as its admin

State: fixed

## How it showed

Found by the tester of the clients and connectors. `perch vm stop blue/web --config ""`, as from a shell variable that was never set, stopped the VM in the usual cluster. So did an empty `--lab`, `--server`, `--token` and `--token-file`.
`vm list --host ""` listed every host's VMs, `vm start --address ""` took any address, and `GET /v1/changes?after=` began from now. An empty `PERCH_KEY` or `PERCH_LAB` did as the flag does.

## Cause

An empty value was read as none. Bugs [286](bug-286-empty-key-or-wait.md) and [292](bug-292-empty-key-on-the-command-line.md) had mended that for single cases.

## Fix

`perch` refuses any flag that is empty, in one place for all commands. It refuses an empty variable too, with [a few exceptions](../docs/monitoring.md#settings-and-logs).
A daemon still takes an empty variable for none, so that no unit fails to start after an upgrade. The stream answers 422 to an empty `after` or `Last-Event-ID`, unless the other has a seq.

## Test

`TestWhatIsEmptyDoesNotPassForNone` and `TestAStreamAfterAnEmptySeqIsRefused` failed without the fix.
The tester's `checks/api/empty-flag-names-no-other-cluster` passed, in one run. Nobody else has tried to break the fix yet.

## Cost

A script that passes an empty flag or variable to mean none must leave it out. So must a client that sends `?after=` to mean now.
`?tenant=` on the stream still means all tenants, as the Go client sends it so.
