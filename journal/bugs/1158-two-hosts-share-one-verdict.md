# Bug 1158: two hosts judge one packet by two versions of the rules

State: fixed

Found by a tester (packets-8, packets-14).

## How it showed

With the sender's agent away, one write turned `out udp` into `in udp`, and all of 2,100 packets that both states forbade arrived. Another turned `out udp to group db` into `out`, and all of 4,300 that both allowed were lost.

## Cause

The sender's host applied its old rules out, and the receiver's its new rules in. For a rule out to a group, the receiver finished the check by only those new rules that named a group.

## Fix

Every host of a tenant has all rules of all its sets, and a port goes by one version of them. The receiver's host checks the sender's rules out again in that version. So what passes is allowed by one whole state, and what both states allow passes both checks.

## What it cost

Each packet from a VM in a group takes one more search at its receiver. A headless host drops what only a newer rule lets out to it. So the wait for a rule that lets more out includes every absent host with a VM of the tenant.

A tenant's first VM on a host would wait seconds for all those rules, as a tester found. So a large tenant's first version has only the rules of the host's own VMs. Until the rest are filled, senders are not checked again, and what they may send only to a group is dropped, while waits go on.

## Test

`TestAWaitForAWiderRuleIncludesAHeadlessReceiver`, `TestAWaitForARuleInIncludesAHeadlessHostWithAnUntrackedVM`, `TestALargeTenantsFirstVMWaitsOnlyForItsOwnRules`, `TestHostsWithDifferentRulesPassWhatBothAllowAndNothingThatBothForbid`, and in `security/`: `absent-host-passes-nothing-that-both-rules-forbid`, `absent-host-keeps-what-both-rules-allow`.
