# Bug 1441: a new set's wider rule out meets a headless host's former rule in

State: open

Found by the author of the fix of [bug 1157](1157-senders-groups-meet-other-rules.md), by reading.

## How it showed

While a host is headless, a VM elsewhere enters a new group with no rules. The headless host's VM then loses its rule `in`, and the new group gains `out`. The packets pass, though no state allows them. The wait for the first edit gets 202.

## Cause

A host cannot check the rules out of a set that it has never heard of. It takes the word of the sender's host, and applies its own last rules in, as D124 has it.

## Why it is open

To drop all that such a set sends would cut every VM in a new group off from a headless host, though nothing had been closed.
The sender could mark its packets as unsettled once its set lets more out, while a host lacks both the set and an earlier edit. That host would then drop them all, also those that every state allows. This was not built.

## Test

`TestANewSetsWiderRuleOutMeetsNoFormerRuleInOfAHeadlessHost` is expected to fail.
