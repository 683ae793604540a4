# Bug 2001: after a park or a port's reset, a VM gets its predecessor's stream

State: fixed

Found by a tester, with real packets.

## How it showed

A server with only `in udp 7000` streamed to a client, which stopped. The next VM at that address got nothing, until it was parked and came back to the same host. It then got 20 of 20 packets.

## Cause

Each wiring made the host forget that the port has all of its VM's flows, on which the fix of [bug 1122](1122-replies-reach-a-stranger.md) relies. Only a handover told it again.

## Fix

The host keeps that, unless the VM's route has led to another host.
It still cannot be sure if its agent has restarted meanwhile, or if the VM was parked with no flow for over a minute. Such a VM counts as one that may have lost flows, as in bug 1122.

## What it cost

If the feed passes over a short move there and back, the replies of flows that began there are dropped until those have been handed over.

## Test

`TestAVMThatRanNowhereElseKeepsWhatIsKnownOfItsFlows` and `security/returned-successor-inherits-no-replies`.
