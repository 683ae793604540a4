# Bug 1128: a host's low default TTL drops its VMs' packets

State: fixed

Found by two testers (packets-13, FIELD-9).

## How it showed

With `net.ipv4.ip_default_ttl=31` on a host, two open VMs lost every packet once their tenant had a group.

## Cause

The outer TTL was left to the host, and 30 or less meant that the packet was unsettled.

## Fix

The program always sets it.

## Test

`TestAHostsDefaultTTLIsNotTakenForAVerdict`, and `checks/security/hosts-default-ttl-drops-no-packet`.
