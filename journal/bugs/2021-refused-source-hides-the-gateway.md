# Bug 2021: a guest that also sent from an address which it may not use could not find its gateway

State: fixed

Found by a tester, with real packets. 87a1b11d has it too.

## How it showed

A guest had a floating address that was not its prefix, and sent from it 100 times a second. After a reset of its link, 0 of 20 packets from its own address arrived in 10 s.

## Cause

Linux's ARP request names the source of the last packet that waits. The program dropped a request whose sender was not an address that the VM may send from.

## Fix

The program counts such a request as `wrong_source`, by which a trace names the mistake, and answers it. The answer is the same for every address and goes only to the asker's port, so it gives nothing away.
Neighbour discovery never had the check.

## Test

`TestARPTellsAVMNothingAndTeachesTheHostNothing` fails without the fix. In `routing/refused-source-cuts-no-guest-off`, 20 of 20 packets now arrive.

That test, `TestWithoutTheFilterAPortReachesNoMoreThanBefore`, `TestAVMSendsOnlyFromItsLongestMatches` and `TestSpoofedPacketsGoNowhere` required silence, and now require the answer.
The mutant `believe-any-arp` now answers replies.

## Cost

A guest with a wrong address now finds its gateway. Its packets are dropped as before.
