# Bug 1157: a sender's new groups meet its receiver's old rules, or the reverse

State: partly fixed

Found by a tester (break1-1).

## How it showed

`db` lost its rule `in from group b`, and then a VM went from `a` to `b`. No state allowed its packets, and about 180 arrived while the receiver's agent stalled for 0.6 s. With no fault, some arrived in 2 runs of 8.
With a rule gained in place of lost, packets that every state allowed were dropped.

## Cause

A packet carries its sender's set as the sender's host has it. The receiver's host judges that by its own version of everything else.

## Fix

A change of a VM's groups is saved only once the connected hosts have its tenant's earlier edits and changes of groups. An edit waits for earlier changes of groups, and a start in a group for earlier edits.
A batch is cut into up to eight stages for that. A request waits for a second at most.

## What it cost

Such writes take a read barrier, and a round of the feed if they closely follow each other.

## What is left

It still shows for an atomic batch, past a batch's eighth stage, for requests that overlap, and with a host that is over a second behind or headless.

No order of the two changes can help an atomic batch: either order is a state that the intent never had, and one batch can need both. The receiver must know the sender's groups in its own version. These were designed, and not built:

- **Give the VM an id of its own first,** for the groups that it has, and let that converge. The batch then only edits what the id means, which every host takes in one step with the rules. Hosts need no change.
  But the first step takes a seq of the VM's, which breaks the batch's own `if_match`, and is a trace if the batch is then refused. Combinations would no longer be unique.
- **Feed each change of groups to every host,** and have the sender keep its old id. That would also end bug 891. A packet from a prefix's address does not say which VM sent it.

## Test

`TestAVMJoinsAGroupOnlyOnceHostsHaveEarlierRules`, and `security/edit-and-regroup-pass-no-mixed-state`.
`TestAnAtomicBatchMixesNoSendersNewGroupsWithOldRules` is expected to fail, as is that script with `ATOMIC=1`.
