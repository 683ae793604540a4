# Bug 1502: a domain's arrival that nobody timed undoes a later park

State: fixed

Found by a tester of the fixes for libvirt.

## How it showed

A domain started while both `perch libvirt` and the agent were away. An operator then parked its VM. When the service returned, it moved the VM back.

## Cause

With no record of the arrival's time, the service took it to be now.

## Fix

Such an arrival lies between the domain's last one on this host, or else the boot, and now. It gives way to an operator's park from that span.

## Test

`TestAnArrivalThatNobodyTimedUndoesNoPark`, which fails without the fix. It was not run again with a real libvirt.

## Cost

If the park came first in that span, the VM stays parked too. The service cannot tell the two orders apart, and logs the command that gives the VM back.
