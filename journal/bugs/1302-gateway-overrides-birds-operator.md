# Bug 1302: `perch gateway` undoes `birdc disable`, and cancels BIRD's undo timer

State: fixed

Found by two testers (connectors-8, FIELD-5).

## How it showed

After `birdc disable uplink` the session was enabled again within 0.2 s. A bad change under `birdc configure timeout 5` was never undone.

## Cause

Each change of the routes rewrote BIRD's included file, and sent `configure`. That reads all files, enables every protocol that they do not disable, and drops a pending undo.

## Fix

The included file is now constant. It defines `perch` as a kernel protocol that learns Linux's table 113, with a pipe to BIRD's main table. The gateway writes that table, and the routes into the tenant, by netlink.
It sends `configure` once, to a BIRD that started before the file was there. The operator's `bird.conf` stays as it was.

It costs the service `CAP_NET_ADMIN`, and BIRD a scan of Linux's tables at each change, since Linux drops notices when there are many.

Not chosen: to disable protocols again after `configure` flaps their sessions. To withdraw by `disable perch` is undone by the operator's own `configure`.

## Test

`TestAGatewayLeavesBIRDToItsOperator` in `harness/traffic`, with real BIRD.
