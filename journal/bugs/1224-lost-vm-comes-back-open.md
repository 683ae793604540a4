# Bug 1224: a VM that a restore has lost comes back more open than it was

State: fixed at level 12

Found by reading the guide to a restore (U23).

## How it showed

A VM started in a group after the backup. After the restore, a start that named its port and no group was saved, and the guest was then open within its tenant.
With its group named, it got the backup's rules, though those had been narrowed since. `perch libvirt` makes such starts by itself.

## Cause

The restored state knew nothing of the port.

## Fix

The reflectors still have each running VM's groups and their rules in memory. A restore asks them, and keeps the rules of each port that its backup lacks.
A start that names such a port gets 409 `more_open` unless each rule of its groups is covered by one that the VM had. Until then the port is not wired.

Reflectors know no names. So a rule that named a group which was lost too covers the same rule with any group that has been made since the restore.

Nobody knows a port's rules after an override, if its VM was parked, if every reflector has restarted, or if the backup is from before level 12. Such a start is refused only if it names no group, and its tenant has some.

A tester found two ways round the first form of this. A lost group matched one that the backup had. And a second restore of the same backup learned nothing, as the first had taken the VMs from the reflectors.
A reflector now keeps in memory what it told a restore, and tells that to later ones too.

To demand the groups of every start that names a port would break each orchestrator that uses none, and would still take old rules.

## Test

`TestARestoreOpensNothingThatWasClosed` on real processes, `TestALostVMComesBackNoMoreOpenThanItWas` and `TestPagesOfPortRulesHaveEachLaterVMOnce`.

## Cost

The snapshot keeps each lost port and each of their sets' rules. Where nobody knows, a VM that was open must be started in a group, and then be taken out of it.
A stolen reflector can have such starts refused, or let them through.
