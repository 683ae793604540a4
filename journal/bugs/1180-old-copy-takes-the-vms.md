# Bug 1180: an old copy of a libvirt domain takes the VMs from the one that runs

State: fixed

Found by two testers (connectors-1, FIELD-3), in 87a1b11d.

## How it showed

A host was cut off, and its domain was started on another. After the heal, a pause or a `virsh managedsave` of the old copy moved the VMs to it, and its end parked them. Status said HEALTHY.

## Cause

Any comparison of a running or paused domain moved its VMs there. The service took a domain's presence for a right to them, and remembered nothing across a restart.

## Fix

Each arrival permits one claim, and so does a new epoch for a VM that the host had. `internal/libvirt/plan.go` has the rule.
An arrival is a new attachment: another boot, domain id, tap or count of carriers. The service keeps the last one on disk, so it needs no event.

A claim can be held up for long. So the service reads how old the VM's last start, move or park is, from the new endpoint `placement`, and gives way to one that came after its arrival.

## Test

`TestAnOldCopyTakesNoVM`, `TestAStartThatWasHeldUpGivesWayToALaterOne`, `TestAStartWhileTheServiceIsAwayUndoesNothingLater`, `TestAnOldCopyTakesNoVMAfterARestore` and `TestTheVMsFollowTheirDomainWhateverIsMissed` in `internal/libvirt`. `TestOnlyADomainsArrivalTakesItsVMs` in `harness/traffic` has real libvirts.
The scripts are in `checks/libvirt`.

## Cost

The service writes a small file for each domain. A VM that was parked by mistake waits for `perch vm move`.
A claim that is over a second old depends on the control servers' clocks agreeing. libvirt does not tell when a domain started, so the agent notes when each port gains its carrier. An arrival that both have missed counts from the service's return.

## Not chosen

To compare every domain now and then would have two copies fight. To bring back any parked VM of a running domain is bug 1181.
