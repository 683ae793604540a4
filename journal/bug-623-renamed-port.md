# Bug 623: while no agent runs, a port that is renamed stays wired for its old VM

State: open

Found by the developer of the eBPF data plane, as a doubt, and shown in its [second reading](ebpf-plane.md#second-reading).

## How it showed

A wired port that is given another port's name goes on getting its old VM's packets until an agent hears of it. Whoever has the tap can then also send as that VM.
It takes a runner that keeps taps and renames them, and an agent that is away. libvirt and the documented QEMU commands make a new tap. Release 9c4be32 closed such a port at once.

## Cause

The program knows a device by its index. The helpers that could read a name are only for GPL programs.

## Fix

None. These were reasoned, and not built:

- An nftables chain at each port's egress sees the name. But a saved ruleset would name ports that have gone, and a flush would remove it.
- A tc filter at egress needs a qdisc that libvirt replaces.
- Linux takes a device out of a `DEVMAP` when it goes, and not when it is renamed.

## Test

`TestARenamedPortGetsNoneOfItsOldTenantsPackets` had lost this case, and has it again as an expected failure.
