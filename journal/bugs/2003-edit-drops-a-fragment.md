# Bug 2003: any edit of a VM's rules drops the fragmented datagram that is passing

State: fixed

Found by a tester, with real packets.

## How it showed

While an unrelated rule was edited 100 times, 54 of 122,936 datagrams of 8,000 bytes were lost. 87a1b11d lost 63.

## Cause

A later fragment got the verdict of its first only while the port's policy was the same.

## Fix

That verdict outlasts a change for 1 to 2.2 s after the first fragment, which is within the 3 s that a change may take. The script then lost none of 122,167.

## What it cost

The rest of a datagram whose first fragment has passed can follow it just after its rule has gone.

## Test

`TestAnEditDropsNoFragmentOfADatagramThatIsUnderWay` fails without the fix, and so does `security/edit-drops-no-fragment`.
