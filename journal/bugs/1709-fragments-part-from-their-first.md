# Bug 1709: since bug 1620's fix, a prefix's fragments can part from their first

State: fixed

Found by a tester, with real packets, at 60407a89.

## How it showed

3 of 20 UDP datagrams arrived, where 87a1b11d delivers all: if the later fragments came 2.3 s late, between ESP fragments with the same identification, or after a first that was overtaken and duplicated.

## Cause

In `followFirstFragment`, the entry expired within 2.2 s, its key lacked the protocol, and a copy of the first fragment cleared `overtaken`. That fix also departed from N75, by which fragments go by their addresses alone.
The first two faults also parted the fragments of TCP and SCTP.

## Fix

[Bug 1620](1620-udp-fragments-miss-their-member.md)'s fix is undone. Fragments of all protocols but TCP and SCTP go by their addresses, as in 87a1b11d, and touch no entry.
For those two, the key has the protocol, and an entry lasts for the 60 s in which a receiver waits for fragments.

## What it cost

Bug 1620 is open again.

## Test

`TestFragmentsOfUDPGoByTheirAddressesInAnyOrder` and `TestFragmentsThatComeSecondsAfterTheirFirstFollowIt` fail without the fix, and so does `routing/fragments-by-one-host-arrive-whole`.
