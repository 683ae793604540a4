# Bug 1680: when one pod loses its edges, the whole fleet changes feeds at once

State: fixed

Found by a developer, with 40,000 agents. It was U4 and U49 in the list of bugs that was made at 87a1b11d.

## How it showed

    perch lab up --dir lab --hosts 20000 --thin 19940 --pods 11 --timeline 262144 --detach
    perch bench --lab lab --rate 1500 --vms-per-host 3 --tenants 1000 --steady --duration 49s
    perch lab kill edge-7..edge-9 --dir lab      # during the load

Within a second one reflector fed 17,914 hosts, and the other two none. The fleet then went round from one to the next. With 40,000 hosts, one reflector fed 38,000, and fell 2.9 s behind with its reading.

## Cause

A host left a feed that was two rounds and 50 ms behind another reflector. When a pod is silent, its changes wait for announcements, and each reflector gives up on them after a time that depends on its own lag.
So their cursors differ, by up to 1.2 s in a log of the switches. Every host of the slower reflectors saw that together, and went to the quickest, which then was the slowest.

## Fix

In a fleet of over 4,096, each host allows its feed a further delay, by its id: up to 1 s from 16,384 hosts on. So a reflector that is 0.3 s too slow loses about 30% of its hosts. One that is 1 s too slow still loses all.

These are single runs of the commands above, on a crowded machine. The metrics were read about once a second, 11 times after the kill.

| | Before | After |
|---|--:|--:|
| Subscriptions, of which the lost pod needs 1,994 | 94,602 | 3,928 |
| The most hosts that one reflector fed | 18,490 | 7,457 |

After the fix, a freeze of a pod's edges took 12,890 subscriptions, and one reflector fed up to 9,697 hosts.

**The runs show no deadline.** With and without the fix, the lost pod needed about 10 s to fall back, and in the run without it hosts were called down meanwhile. Its 1,994 thin hosts make their certificates and handshakes in one process, which was short of processors.

U49 was a reflector that kept its hosts while its rounds took 46 to 122 ms. That breaks no promise, and is now intended.

## Test

`TestASlowReflectorLosesHostsInProportionToItsDelay`.

## Cost

In a large fleet, some hosts of a slow reflector get changes up to 1 s later than they could. Those of one that has stalled or died get a backup feed, as before.
