# What the fixes since 87a1b11d cost

Many bugs were fixed without regard to speed, and this file has what that cost. The data plane's fixes took about a sixth from the rate of small packets between VMs in groups.
Each figure is from 87a1b11d and the newer commit in turn, on an EPYC with 32 cores that ran nothing else.

## Real packets, at 50a0b158

That has ports in tries (bug 1100), the check of late checksums (890), versions of rules (1150), and flows for VMs in no group (1120 on). They were not timed one by one.

`bin/linux -runs 2 throughput`, from `bench/linux`, three times each. The figures are the medians, as a percentage of a tunnel set up by hand in the same run.

| | 87a1b11d | 50a0b158 |
|---|--:|--:|
| Datagrams of 64 bytes, no group | 92, 85, 85 | 77, 85, 78 |
| The same, in a group | 83, 84, 78 | 66, 68, 67 |
| The same, untracked | 76, 73, 76 | 66, 66, 64 |
| One TCP stream, no group | 104, 96, 92 | 93, 94, 89 |
| The same, in a group | 98, 91, 85 | 83, 87, 80 |
| The same, untracked | 100, 85, 90 | 77, 86, 78 |
