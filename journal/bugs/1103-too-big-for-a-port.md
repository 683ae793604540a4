# Bug 1103: a packet that is too big for a veth is lost, with no answer

State: fixed

Found by a tester, with real packets (FIELD-11).

## How it showed

A guest at 1,500 bytes sent large datagrams to a VM of its own host, whose veth had the documented 1,464. None of 20 arrived, and none was counted.
The same held for a port on another host whose MTU was below the underlay's.

## Cause

Only the way into the tunnel was checked. A veth drops a frame that its other end has no room for.

## Fix

A program cannot see that other end, and a tap takes a frame of any size. To answer by the port's MTU would so lose packets that arrive today.
Instead a frame that is larger than the MTU which the guest was told goes as a copy, for which Linux reports the outcome. If the port has dropped it, the error enters the port as if its VM had sent it.

A guest on a veth that lowers its MTU below what it was told is still not answered for. An untracked port's groups must let the error out.

## What it cost

One copy of each such frame. If a port's queue is full, the sender also learns the lower MTU.

## Test

`TestASenderFindsTheMTUOfItsReceiversPort` fails without the fix. `TestALargeFrameThatAPortTakesIsNotAnswered` guards what worked before.
