# Bug 2102: beside one dead host, the labels of stopped VMs pile up until Linux hosts are late

State: open

Found by the tester of the record, with real packets. 87a1b11d has no labels, so it came with the fix of bug 1157.

## How it showed

A host was down, with one VM of a tenant. Other VMs of that tenant, each at an address of its own, started, changed their groups once, and stopped. Later changes on healthy hosts broke B3 and D50:

| Such VMs | A change of groups, s | Another tenant's start, s | An agent's MiB |
|---|--:|--:|--:|
| 180,000, in two runs | 8.2, 4.0 | 3.6, 4.1 | 841, 709 |
| 90,000 | 2.5 | 1.6 | 279 |
| 180,000, with the host up | 0.1 | 0.1 | 39 |

## Cause

A label ends only when every host with a VM of its tenant has it, as one that is down may return headless. Each new version of the tenant's groups writes all its labels to the kernel in one step.

## Fix

None has been tried. To end the labels without that host would bring back bug 1157's leak when it returns, which is worse.
The cure to try is to write only the labels that have changed. To move or stop the dead host's VMs ends them.

## Test

`TestADeadHostKeepsNoLabelsOfStoppedVMs` shows the pile, and is expected to fail. So is `security/dead-host-makes-no-change-late`, which shows the delay.
