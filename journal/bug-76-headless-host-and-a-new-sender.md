# Bug 76: a headless host dropped the packets of a host that joined after the cut

State: partly fixed. It still does while only such hosts ping it

## How it showed

It was a known fault of `headless`, found by reading. The simulator's packets did not ask whether a host knew their sender; now those of its headless cases do.

## Cause

A host takes packets only from the hosts in its table, and a headless host's table stands still.

## Fix

Other hosts ping a headless one every second, and its pong has its cursor. A helper that knows of hosts that joined after that answers with an Introduction, which lists them.
The headless host takes packets from these guests, in its kernel too, and routes nothing to them. It forgets them when it has caught up.

It believes only a host whose packets it takes already. That gives a hostile host nothing new, as it could pass a stranger's packets on as its own.
To believe anybody who has the probe key would let in a host that was removed. So a newcomer cannot introduce itself, and if all the helpers are newcomers, nobody does.
That needs a registration that the control servers have signed, which is not built.

## Test

`TestAHeadlessHostTakesPacketsFromAHostThatJoinedLater`. Without the fix it printed "a packet goes [7 1], and host-1 drops it as a stranger's".
`TestAHeadlessHostsKernelTakesPacketsFromAHostThatJoinedLater` does it with real packets. Its first two runs failed, as it sent from the wrong one of a namespace's addresses.
`TestAnIntroductionCountsOnlyFromAKnownHostAndOnlyWhileHeadless` holds the other side. `TestHeadlessHostsTakePacketsWhenOnlyNewHostsAreConnected` is expected to fail.

## Cost

A new datagram between hosts: one for each 32 newcomers, after each pong of a host that lacks them. An agent keeps 8 more bytes for each host.
A hostile host can fill a headless one's 4,096 places for guests, and so keep newcomers out until it has caught up.

## Second reading

The first test fails with the fix taken out. Reading found no way in for a host that no known one introduces. A hostile host can cost a headless or lagging one processor time with introductions; that was not measured.
