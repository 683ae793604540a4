# Bug 624: datagrams that are up to 8 bytes too big get no answer, if the host is to cut them

State: fixed

Found by the second reader of the [eBPF data plane](../ebpf-plane.md#second-reading).

## How it showed

A guest left it to its host to cut a UDP send into datagrams of 1,440 bytes, as QUIC does. With headers that is 4 bytes too many. The program sent them on, for a real uplink to drop.

## Cause

With a segment size that is a multiple of 8, the program took it for an old guest's datagram that is to be fragmented, which has one UDP header in all.

## Fix

The first fix went by "don't fragment". A tester then showed that a socket with default settings does not set that flag on such a send: 0 of 40 datagrams arrived, with no error.

The program now asks Linux to make room for no bytes in a packet that may be too big. Linux refuses that for a datagram that is to be fragmented, and allows it for one that is to be segmented.
To send a copy on and answer too was not built: an old guest with the right MTU would get an error for every large datagram.

## What it cost

One more call for each send that an old guest leaves to the host to fragment.

## Test

`TestDatagramsThatAreJustTooBigAreAnswered` failed before.
