# Bug 1105: fragments of an SCTP association reach another member of a prefix

State: fixed

Found by a tester, with real SCTP stacks (client-2).

## How it showed

Two VMs shared an address. About half of the associations of a client at 1,500 bytes were aborted at their first large message.

## Cause

SCTP cannot cut a chunk that has its number, so after "too big" it sends that again in IP fragments. Those went by their addresses, and the rest of the association by its ports.

## Fix

A first fragment of SCTP or TCP goes by its ports. Each host remembers its slot in an array, for the later fragments.
To hash SCTP by its addresses alone was not chosen: every association would have changed its member once, at an upgrade.

A later fragment that overtakes its first, or comes by another gateway, still goes by its addresses. So it is on hosts that have not been upgraded, and if another datagram has taken the entry.
This departs from the letter of N75. But 87a1b11d's fragments reach their connection only if its addresses and its ports lead to the same member, and then either way still does.
The exception is an overtaking fragment whose identification another connection between those addresses has used within a minute.

## What it cost

512 kB on each host.

## Test

`TestFragmentsOfAConnectionReachItsMember` fails without the fix.
