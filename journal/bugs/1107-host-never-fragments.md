# Bug 1107: a socket that ignores the path's MTU loses every packet that is too big

State: open

Found by a tester, with real packets (client-8).

## How it showed

A guest was left at 1,500 bytes, and sent from a socket with `IP_PMTUDISC_OMIT`, as DNS servers do. None of 20 large datagrams arrived.

## Cause

Such a packet lacks "don't fragment", so a router would cut it up. The program only answers it, and the socket ignores the answer by design.

## Why it is open

There was no time for it. The program can send copies of a packet, and the inspector of [bug 890](890-checksum-changes-a-port.md) shows that a second program can cut those.
But a checksum that is left to the device would first have to be computed.

## Test

`TestAGuestAt1500AdaptsWithNoDontFragment` has the expected failure.
