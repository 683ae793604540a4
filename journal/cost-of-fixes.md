# What the fixes since 87a1b11d cost

Many bugs were fixed without regard to speed, and this file has what that cost. The data plane's fixes took about a quarter from the rate of small packets between VMs in groups.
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

## The control plane and real packets, at 0fb26777

That adds labels of groups (bug 1157), a second sync beside each seal (125), and the time of each VM's placing (1506), among others. They were not timed one by one.
Each of three turns ran `bin/linux -runs 1 throughput`, and then `bin/perch bench --hosts 4000 --aged`. No change was wrong, late or refused.
The machine's processors waited for their host longer in the newer commit's turns: 29, 18 and 42 s, against 18, 15 and 4.

| | 87a1b11d | 0fb26777 |
|---|--:|--:|
| To the last host, p50, ms | 35.3, 35.6, 35.0 | 36.1, 35.7, 35.6 |
| The same, p99 | 45.9, 51.7, 47.0 | 58.9, 62.6, 74.7 |
| Until saved, p50, ms | 7.4, 7.9, 7.0 | 8.8, 8.4, 8.4 |
| The same, p99 | 14.1, 20.2, 17.7 | 26.8, 33.4, 41.4 |
| Control servers' memory, MiB | 543, 544, 543 | 603, 606, 600 |
| Datagrams of 64 bytes, no group, % | 92, 88, 85 | 86, 77, 75 |
| The same, in a group | 81, 82, 76 | 74, 59, 61 |
| The same, untracked | 81, 80, 73 | 68, 64, 62 |
| One TCP stream, no group, % | 100, 97, 95 | 97, 94, 88 |
| The same, in a group | 99, 93, 92 | 88, 84, 74 |
| The same, untracked | 99, 88, 92 | 83, 83, 82 |

## The control plane, at 60407a89

That adds an echo from every reflector before a write is confirmed (bug 130), among others. Each of three turns ran `bin/perch bench --hosts 4000 --aged`. No change was wrong, late or refused.
The processors waited 63 s for their host in the first turn of 87a1b11d, and 1 to 2 s in the others. Real packets were not timed.

| | 87a1b11d | 60407a89 |
|---|--:|--:|
| To the last host, p50, ms | 35.3, 34.8, 34.7 | 35.2, 34.8, 35.2 |
| The same, p99 | 54.5, 45.1, 46.7 | 51.2, 45.5, 48.0 |
| Until saved, p50, ms | 7.5, 6.9, 6.8 | 7.9, 7.4, 7.8 |
| The same, p99 | 19.9, 15.0, 16.7 | 26.6, 17.5, 17.5 |
| Control servers' memory, MiB | 542, 540, 545 | 608, 608, 603 |

## The control plane, at 1cb57323

That has all the fixes. Each of three turns ran `bin/perch bench --hosts 4000 --aged`. No change was wrong, late or refused.
The processors waited for their host less with each run: 253, 81 and 23 s for 87a1b11d, and 156, 37 and 10 for the newer commit, which that favours. Real packets were not timed.

| | 87a1b11d | 1cb57323 |
|---|--:|--:|
| To the last host, p50, ms | 40.8, 36.1, 35.5 | 38.5, 35.6, 35.7 |
| The same, p99 | 94.8, 63.0, 50.1 | 81.0, 53.7, 52.9 |
| Until saved, p50, ms | 15.2, 9.0, 7.8 | 13.0, 8.4, 8.3 |
| The same, p99 | 39.8, 31.7, 27.6 | 62.6, 37.3, 26.1 |
| Control servers' memory, MiB | 544, 539, 545 | 604, 611, 609 |
