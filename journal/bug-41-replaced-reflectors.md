# Bug 41: a host that missed the replacement of its reflectors sent to old places for good

State: fixed

## How it showed

A host was cut off while its one reflector was replaced and a VM moved. 15 s after the cut healed it still sent to the VM's old host, although it could reach the new reflector and every control server.

## Cause

A host heard of a new reflector only from one that it knew.

## Fix

A host none of whose reflectors reaches a control majority asks a control server for the signed roster ([how often](../docs/protocol.md#the-roster)).

By itself that opens a way back. A host that starts with no leader used to trust the highest seq of all the reflectors in its roster, because one of those always knew of any newer roster that the host had had.
Now none need know: the host may have followed a new reflector and then lost that roster with its disk, while the old reflector runs on, cut off from the servers.
So a host trusts its reflectors alone only as far as [its memory](bug-50-restarted-agent-waits.md) bears them out. After a boot it has none, and [waits for a leader](bug-P7-booted-host-waits.md).

## Test

`TestAHostThatMissedTheReplacementOfItsReflectorsFindsTheNewOnes` in the simulator, and the end of `TestHostsFollowTheRoster` with real daemons. Without the fix the first printed "host-3 has not converged".

`TestAHostThatBootsWithAnOldRosterDoesNotGoBackToARemovedReflector` has the way back. With the roster asked for, and the old trust in reflectors, it printed "host-3 had reached version 2 of address 4+1 ... and now decides {Result:forwarded ... Next:1".

`checks/run known/host-finds known/booted-host` passed both, in one run.

## Cost

- Hosts need to reach TCP 7401 of the control servers, and speak a new protocol there, `perch-roster/1`. With that port closed to them they are stranded as before.
- While no reflector reaches a majority, a fleet of 4,000 costs the servers about 400 handshakes a second. So if all its reflectors are lost and replaced, a host that was never cut from the servers can need 15 s to hear of it.
- After a boot, a host waits for a leader even if it reaches every reflector.
- A host that also missed the replacement of every control server knows no live address, and still needs `roster.json` by hand.
