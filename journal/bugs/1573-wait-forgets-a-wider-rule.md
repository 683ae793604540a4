# Bug 1573: after a finish or a restore, a wait for a rule that lets more out passes over a headless host

State: fixed

Found by a tester (ops-4).

## How it showed

The wait got 200, while none of 20 packets that the rule allows reached the headless host's VM.

## Cause

At level 12 a wait went only by the edits that were made at that level, in the history that was kept.

## Fix

The finish takes each group's last edit to have let more out. In a new epoch, every older group that lets anything out counts as widened at its start.

## Cost

While a host that missed a restore is away, waits for such a group of its VMs' tenants, or for a VM that enters one, get 202 even if the group never changed.

## Test

`TestAWaitForAWiderRuleOutlastsAFinishAndARestore`, and `security/wait-for-a-wider-rule-is-true-after-the-finish`, also with `RESTORE=1`.
