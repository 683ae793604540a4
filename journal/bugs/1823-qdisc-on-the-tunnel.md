# Bug 1823: a qdisc on `perch0` drops tenants' packets, and nothing notices

State: fixed

Found by a tester, who left it as a lead.

## How it showed

After `tc qdisc add dev perch0 root pfifo limit 0`, the host's VMs reached no other host, and status said healthy.

## Cause

The agent did not look at the tunnel's qdisc, and its pings do not pass that.

## Fix

Such a qdisc is drift, and the agent removes it.

## What it cost

A qdisc that was put there on purpose goes too. One on a port, or on the underlay's device, stays.

## Test

A case of `TestDriftIsSeenAndRepaired` fails without the fix.
