# Blocks, or one route a VM?

**Problem.** Blocks bring markers, their release and an allocator. Once half of all VMs are exceptions, are they worth it?

**Options.** One binary does both. With `--share-bits 18` no /16 can be divided, so every VM is an exception. That stands in
for one route a VM, except that it still leaves markers and carries 4,000 unused blocks, which that design would not need.

`perch bench --hosts 4000 --cidr-bits 16 --duration 15s`, with and without `--share-bits 18`, alternating on a 32-core AMD EPYC
virtual machine (`f7f9230`):

| | Blocks | One route a VM |
|---|--:|--:|
| Routes in a table, and so in a snapshot, after the fill | 4,000 | 120,000, and the unused blocks |
| Changes that every host must learn, of 5,728 | 2,208 | 5,728 |
| To last host, p50, ms | 7.1, 6.0, 5.7 | 38.4, 37.5, 36.9 |
| To last host, p99, ms | 56.2, 45.7, 45.8 | 64.2, 56.6, 86.2 |
| MiB a host | 2.5, 2.5, 2.5 | 6.5, 6.3, 6.3 |
| MiB sent | 111, 111, 111 | 176, 176, 175 |
| Reflectors' cores | 6.5, 6.3, 6.1 | 6.4, 6.1, 5.7 |
| Hosts' cores | 11.0, 10.8, 10.6 | 11.5, 11.4, 10.8 |
| Starting 120,000 VMs, s | 7.7, 7.8, 8.7 | 42.4, 31.4, 28.3 |

**Choice.** Blocks. Most starts and stops need no round at all, and a fleet fills four times as fast.

**What they do not buy.** Processor time: one route in a round wakes every host just as ten do. And this is their best case.
On an aged table with mixed CIDRs a host holds about 103,000 routes, so little of the saving in memory is left.
[shares.md](shares.md) has table sizes as a fleet ages.
