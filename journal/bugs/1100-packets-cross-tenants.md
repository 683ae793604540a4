# Bug 1100: a packet goes on with another port's tenant

State: fixed

Found by two testers, with real packets (packets-1, FIELD-1).

## How it showed

VMs of two tenants on one host changed their groups while one of them sent UDP. The other tenant's VM at the destination's address read 20 of its datagrams in 4 s.
The test below shows the same for a change of a port's MTU, and for one VM's stop beside another's start. So it took no group to change.

## Cause

The maps of ports and of local addresses were hash tables. The program keeps a pointer to the port's entry for the whole packet, and reads the tenant through it.
Linux gives the memory of a hash table's replaced or deleted entry to the next write at once, whatever its key. So another port's entry was written under the packet.

## Fix

Both maps are tries. Linux frees a trie's node only after an RCU grace period, which outlasts every running program: by `kfree_rcu` in older kernels, and by `bpf_mem_cache_free_rcu`
since the trie moved to the BPF allocator. Both forms of `kernel/bpf/lpm_trie.c` were read. The two arrays are never freed, and no value of the device map is read.
`bpfgen.Map.Find` now refuses to build a lookup in a map of any other type.

A copy of the entry on the stack was not tried: it can be torn just the same.

**Upgrading.** A new agent copies 87a1b11d's hash tables, and never writes to them, as that release's program could then cross a packet. It replaces that program on every wired port at once, without waiting for a table.
It also keeps two new hash tables in the old layout, which are bound to its program and which no packet reads. An agent of 87a1b11d finds its ports there when the host goes back.

## What it cost

- A packet's two or three lookups of ports walk a trie. That was not measured.
- Each port is written twice, until no host can go back. A port's counters restart from an earlier value when it does.
- A trie's listing can skip entries while another entry changes. So the agent lists ports under a lock, until two listings agree.
- Early kernels ignore `BPF_EXIST` for a trie. A port that is renamed in the microseconds in which the agent rewrites its entry then stays wired until the agent hears of the rename.
- Going back, the old agent replaces the program on ports for 250 ms of each second. On a host so crowded that this takes longer, the other ports miss changes to local VMs until it has.

## Test

`TestAPacketKeepsItsTenantWhilePortsChange` changes groups, MTUs and wirings under a flood. Without the fix, each of the three crossed packets within 40 ms, in three runs of three.
`checks/security/changes-of-ports-cross-no-tenants` does the same from outside. `TestPortsOutlastAnUpgradeAndTheWayBack` runs the agent of 87a1b11d and this one in turn, under traffic.

## Ten runs under load

At f3440660, with load averages of 45 to 150, `security/changes-of-ports-cross-no-tenants` passed ten runs in a row. Each had changes of groups, of MTU, stops and starts, and moves, and sent 5.9 to 11.9 million datagrams.
