# Bug 890: a checksum that is left to the host changes a port

State: fixed

Found by the author of security groups, by analogy with [bug 620](620-checksum-changes-the-source.md).

## How it showed

A guest on a tap may send UDP only to port 53. It sends such a packet, and has its host write the checksum over the destination port. The packet leaves for port 22.
A rule in was passed in the same way on the guest's own host, and beyond an underlay that leaves checksums unwritten. So could TCP's flags be changed, or the packet that an ICMP error quotes.

## Cause

A virtio guest says where its checksum is to go, and Linux or the card writes it after the program has run. No helper tells a program that place.

## Fix

The place shows when a packet is cut short. Some kernels refuse to cut the checksum off, and others then cancel it. Either way, it is still to be written after a cut only if its place is left.
A cut spoils an honest packet, so it is made on a copy. The program sends that out by the tunnel's device, where a second program cuts it and drops it, within the same call. The call's result carries the answer.
A packet is dropped if its checksum would land on any byte that rules or flows read. An honest one goes on untouched, with its checksum still left to the device.

A packet that is to be cut into segments is not copied. Linux drops one whose guest has named any place but the true one, on each kernel that was tried.

## What was tried and failed

- Cutting the packet itself (the parent of `b6676485`). Linux 6.12.124 and 7.3 cancel the checksum, and so that dropped honest packets.
- Cancelling every such checksum and computing it was not built. It is wrong for SCTP, and for a guest's own tunnels.

## What it cost

- One copy of each packet that passes a port in a group with its checksum unwritten, and is not to be cut into segments. That was not measured.
- A second program on `perch0`. While that device is missing, such packets are dropped, also between VMs of one host.
- A monitor of dropped packets, such as `dropwatch`, sees the copies.

## Test

`TestAChecksumThatIsLeftToTheHostCannotChangeAPort` was the expected failure. `TestAChecksumThatIsLeftToTheHostChangesNothingThatWasChecked` tries every place in the headers of six kinds of packet, in both families.
Both fail without the fix. `TestAChecksumOfSegmentsCannotChangeAPort` holds Linux to its part.
