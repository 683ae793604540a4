# Bug 1101: a port in a group drops honest SCTP and ICMPv6 that have an extension header

State: fixed

Found by the author of security groups (U21).

## How it showed

Over an underlay of veths, a port in a group dropped SCTP and ICMPv6 that had both an extension header and a checksum left to the device.

## Cause

The program tested where a late checksum begins by Linux's own note of where the transport's header is. For a packet from the tunnel, that note is right only for TCP and UDP.

## Fix

The test is gone. That of [bug 890](890-checksum-changes-a-port.md) goes by the checksum's true place. It cost nothing more.

## Test

`TestHonestLateChecksumsPassAnUnderlayThatDoesNotWriteThem` fails without the fix.
