# Bug 2065: a wait for a VM's second change gets 200 while hosts still take its old copy's packets

State: fixed

Found by reading for a repeated move, and by a tester for the rest, with real packets.

## How it showed

A VM was moved, with no wait, off a host that had just lost the control network. Then came a stop, a park, the same move or another, with a wait. After its 200, a host whose agent had paused took the old copy's packets for 525 to 630 ms.

## Cause

A wait looked only for the host that its own change had left, or the park before it ([bug 1666](1666-wait-after-a-park-misses-the-old-host.md)).

## Fix

Once every host that is up has the change, the server lists the absent hosts whose absence is still news to some. It searches the changes that those lack for any that took the same address away from them, and waits as for that change.
So a change of groups, and a start at that address, wait too.

## Cost

Such a wait lasts as long as that for the first change would have. Each wait goes over the absent hosts, and searches the history while one of them is news. That was not timed. Level 10 has no absent hosts, and is as before.

## Test

`TestALaterChangeOfAnAddressNeedsTheHostThatHasMissedItsDeparture` covers the search. `routing/second-change-silences-the-old-copy` fails without the fix.
