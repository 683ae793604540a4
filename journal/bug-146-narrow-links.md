# Bug 146: the peak load overruns a reflector's link that carries few packets

State: open

## How it showed

On 207 machines, a reflector's tunnel carried about 35,000 packets a second. With no fault at all, changes took up to 15 s, and the check broke `converged` and `steady` ([the runs](../docs/many-machines.md)).

## Cause

After a quiet time the feed starts at its quickest pace, which needs about 65,000 packets a second. The queue is over a second long before any confirmation can slow it.
Reflectors then take each other for stalled, and add backup feeds. [narrow-links.md](narrow-links.md) has the steps.

## Fix

None that cures it. A reflector slows its round by the length of the queue that it sees, which about halved the p99 in single trials. A slow start, and a budget of packets for the backup feed, have not been tried.
Give each reflector of 4,000 hosts a link that carries well over 65,000 packets a second.

## Test

`TestThePeakConvergesOverLinksThatCarryFewPackets` is expected to fail, with `host-1 has not converged`. The simulator plays 5 s of the peak with 400 hosts, and each packet of a reflector costs as much as ten.
At 70,000 packets a second the longest queue was 68 ms, and the test requires that to pass. At 35,000 it was 6.3 s.

The model is rough. It has no TCP, so no acknowledgements and no repeats. And the packets for each change count tenfold too, though they do not grow with the fleet.

## Cost

None.
