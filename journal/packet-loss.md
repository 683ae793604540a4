# Lost packets

Each change needs one packet for each of 4,000 hosts, so with 0.1% of packets lost nearly every change loses some, and Linux waits 200 ms before it repeats a packet that nothing follows.
We lower that wait to 8 ms with a socket option, on every connection, and add nothing to the protocol.
At 2,000 hosts the p99 under loss fell from 126 to 55 ms, and the worst change from 292 to 64.

## How it is measured

The kernel that we had lacks netem, so the lab drops packets with an nftables rule and a random number, as they arrive (`ceae977`). Every TCP packet to or from a node
has one chance, whether it is data or an acknowledgement, and whether it is a client's, Raft's or the feed's. UDP is spared, because a lost probe would measure the probe.
The rule counts what it drops, and `perch bench --experiment loss` fails if that is nothing. `perch check --scenario packet-loss` drops 1% during three faults, and relaxes no promise.
It passed before the change too: loss cost time, and never a right answer.

## Options

`perch bench --hosts 2000 --aged --experiment loss --duration 10s`, one run each, on 16 cores of a machine whose other 16 were busy. That is why the calm p99 varies so much.

| | Calm p99, ms | Under loss: p50, p99, worst | Reflectors' cores, calm | MiB sent |
|---|--:|--:|--:|--:|
| 1. Nothing: the feed's next round shows TCP the loss (`ceae977`) | 61 | 40, 126, 292 | 3.75 | 94 |
| 2. A second copy of the feed, from a standby (`13c379f`) | 87 | 35, 65, 86 | 4.26 | 146 |
| 3. A minimum timeout of 20 ms | 59 | 32, 67, 82 | 3.73 | 98 |
| 4. **A minimum timeout of 8 ms** (`53319e2`) | 67 | 30, 55, 64 | 3.62 | 100 |
| The same, with the [backup feed](backup-feed.md) (`8ab3f49`) | 64 | 28, 54, 103 | 3.71 | 103 |

1. Under the peak load every update is followed by another one round later, and the host's selective acknowledgement of that lets the sender repeat the first.
   So this row already shows what a follow-up segment would give, and we built no other. It costs a round for each loss. It does nothing for a request, an answer
   or an announcement, which nothing follows. Tail-loss probes are on by default, but with one packet in flight they too wait for the minimum timeout.
2. The second copy works, and needs nothing of the kernel. But it pays all the time for what goes wrong once in a thousand, and it leaves the client's and the control servers' paths as they were.
3. Between 20 and 8 ms the difference is as expected. Both make hosts acknowledge each update (see below), so 20 is no cheaper.
4. 8 ms is the least that a kernel with a 250 Hz clock accepts. One with 100 Hz gets 20.

At full size, on a 32-core AMD EPYC virtual machine that ran nothing else: `perch bench --hosts 4000 --aged --experiment loss,reflector-kill,reflector-freeze --duration 10s`, in turn.
We allowed each run 110 s, which was too little: one old run and two new ones were cut off with no figures, while the machine's own host was short of processors.

| | Before (`ceae977`) | After (`8ab3f49`) |
|---|--:|--:|
| Under loss: p99, ms | 224, 226 | 58 |
| Under loss: worst change, ms | 287, 451 | 81 |
| Calm: p99, ms | 196, 51 | 45 |
| Calm: reflectors' cores | 6.97, 6.64 | 6.50 |
| Under loss: hosts' cores | 12.5, 12.1 | 10.3 |
| Under loss: MiB sent by reflectors, before TLS | 142, 143 | 142 |
| Memory, MiB: all reflectors; a host | 587, 579; 5.42, 5.41 | 588; 5.41 |

Three more runs of `8ab3f49`, with `--duration 6s`, had a p99 under loss of 125, 69 and 57 ms. In the first the machine's host withheld 148 s of processor time, and the calm p99 was 86.
The reflectors used 7.55, 7.13 and 7.07 cores in the calm round; the burst is a larger part of so short a run, and the old code was not run that way.

In the other two, the calm round had a p99 of 1,147 and 1,153 ms. It was the first round after the fill. One run of `c00f4e7` had a change of 1,191 ms in its first round too, before its fault.
That matches [the 429s after a fill](overload-window.md#later-a-debt-that-outlived-its-flood), whose fix those commits lacked. No later round showed it.

## What it costs

Linux keeps a socket's delayed acknowledgement below its minimum timeout. So a host now acknowledges every update, where it used to acknowledge about every second one.
On a calm fleet of 4,000, TCP sent 364,000 segments a second for 198,000 with data, against 296,000 for 186,000 (`/proc/net/snmp`, 5 s, one run each on 16 cores).
On separate machines a reflector's kernel must receive those; that was not measured. Nor was a congested link, where a short timeout repeats more.

## Wrong guesses

- We expected needless retransmissions on a machine so busy that a host often waits longer than 8 ms for a core. There were 7 a second, against 24 before:
  the kernel acknowledges by a timer, whether or not the process runs.
- We set out to find one design for lost packets and for failed reflectors, with a standby's news for both. But no standby can know which host has lost a packet,
  so it must send to all of them, which is option 2. TCP does know.
- We expected to need `TCP_DELACK_MAX_US` too. The kernel derives it.

## Older kernels

The option came with Linux 6.15. Before that, setting it fails, which Perch ignores, and row 1 applies. `rto_min 8ms` on a route gave a socket without the option
a timeout of 12 ms (`ss -ti`), but we ran no fleet on an old kernel.
