# Bug 425: a guest's largest segmented UDP sends are dropped

State: fixed

## How it showed

Found by the tester of the API and of Linux. A send of 65,493 bytes with `UDP_SEGMENT` was lost whole, though each of its packets had 1,428 bytes: 2 runs of 2. That breaks D50.

## Cause

The host sees such a send as one packet. The filter dropped any over 65,520 bytes, the largest MTU that a route can have, as Linux would answer a real one with an ICMP error that quotes it to the underlay. It cannot tell the two apart.

## Fix

Linux can, and forwards the segmented one. So the filter now lets both pass, and drops the error: any "fragmentation needed" from the host about a packet of over 65,520 bytes.

## Test

`TestTheLargestSegmentedSendArrives`. Without the fix: `0 of 65493 bytes arrived`. Its first form sent 65,507 bytes, which the guest cut up itself, and so passed without the fix. Without the new drop, `TestAGiantPacketCausesNoICMPError` fails, unchanged.
The tester's `checks/run large-sends-arrive`, which also sends to another host, passed in one run.

## Cost

One more test on each packet that the host itself sends. A hostile VM can have its host build such errors, which go nowhere.
