# Bug 1107: a socket that ignores the path's MTU loses every packet that is too big

State: fixed

Found by a tester, with real packets (client-8).

## How it showed

A guest was left at 1,500 bytes, and sent from a socket with `IP_PMTUDISC_OMIT`, as DNS servers do. None of 20 large datagrams arrived.

## Cause

Such a packet lacks "don't fragment", so a router would cut it up. The program only answers it, and the socket ignores the answer by design.

## Fix

The host fragments the inner packet, wherever it does not fit: on the way to another host, at a relay, and at a veth (`forward/fragments.go`).
For each fragment the program sends a whole copy to the inspector of [bug 890](890-checksum-changes-a-port.md), which cuts it.

The inspector computes a checksum that the guest has left to the device. No helper cancels that request, but Linux forgets it when the place is taken from the packet's front.
So the first fragment has only 256 bytes, which are taken out and written back. A fragment whose checksum is still to be written is dropped.

## What it cost

Such a packet no longer draws an error: a connected socket would report that, and fail its next send. Each fragment copies the whole packet; the time was not measured.
A packet that the host is to cut into segments is still answered, since a program cannot see the segments. [The limits](../../docs/limits.md#packets-that-are-too-big) list the other cases.

## Test

`TestAGuestAt1500AdaptsWithNoDontFragment` had the expected failure. `TestAPacketThatIsTooBigIsFragmentedIfItMayBe` compares what arrives, by each way and through security groups, also on Linux 6.12.
`TestAFragmentsLateChecksumCannotChangeAPort` has a guest that names another place. Tests of the error now set "don't fragment".
