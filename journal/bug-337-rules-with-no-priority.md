# Bug 337: a host's own rules with no priority come in the order of adding

State: open

## How it showed

Found by the tester of the clients and connectors, by reading, beside [bug 335](bug-335-local-rule-behind-the-hosts-own.md). Without Perch, the later of two rules that are added with no priority is tried first, and `wg-quick` relies on that.
With Perch it is tried last. Linux also refuses it with "File exists" if the earlier one has all that it has, as `from 192.0.2.1 table 7` has of `table 7`.

## Cause

Linux gives such a rule the priority of the second rule in its list less one, or 0 if that has 0. Perch has several rules with priority 0, before `lookup local`, so that a tenant may use an address that its host has too.

## Fix

None was tried. Only one rule could keep priority 0. The others, with `lookup local`, would need a higher one, and Linux would then put each rule with no priority ahead of them all.
That is bug 335 again, and with no agent's doing. Give each rule a priority.

## Test

`TestTheLaterOfTwoRulesWithNoPriorityComesFirst` is expected to fail.

## Cost

None.
