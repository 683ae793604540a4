# Bug 316: a host that comes back headless is reached late by some hosts

State: fixed

## How it showed

Found by the tester of routing. A host was cut off from everything. Meanwhile one sender's agent restarted, and then the reflectors did. When other hosts could reach the first again, though no reflector could, that sender dropped the packets of its VMs away from home for far longer than 3 s. That broke B3.

## Cause

The sender had those routes as pending. A reflector does not feed the confirmation of a route that it had at its start, so the sender must ask. It asks for those of headless hosts at intervals that double from when its feed began.

## Fix

The intervals begin again at 1 s when a host that was down is headless.

## Test

`TestAHostAsksForTheRoutesOfOneThatWasDownAndIsHeadless`, and `checks/run host-that-returns-headless`.

## Cost

After such a return, each host that has pending routes of headless hosts asks for them a few more times.
