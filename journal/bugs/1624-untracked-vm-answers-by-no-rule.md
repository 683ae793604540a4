# Bug 1624: an untracked VM with a rule out to a group answers VMs that are not in it

State: fixed

Found by a tester, with real packets (ops-2). The fix of bug 1122 caused it.

## How it showed

An untracked VM had `in`, and `out to group db`. Once a VM that was not in `db` had sent it a datagram, 10 of 10 of its packets reached that VM.

## Cause

The verdict `Unsettled` stood for two things: a rule may let the packet out, or it may be a reply. The receiver's host tried both, and took its own port's flow for the sender's.
The plain model had the same mistake.

## Fix

The header's sixteenth reserved bit says that the sender's port has a flow which the receiver opened. Without it, only a rule out settles a packet. 87a1b11d masks that bit off, and never sends an unsettled reply.

The outer TTL has no range left for another verdict. To infer the case from a change of the receiver's groups would leak again after each such change.

## What it cost

256 more elements in one of the filter's maps.

## Test

`TestAnUntrackedVMAnswersOnlyByItsRulesOut` fails without the fix. `TestAReplyToAVMThatHasChangedItsGroupsCanBeRelayed` carries the bit, and `checks/security/untracked-vm-answers-only-by-its-rules-out` is the tester's script.
