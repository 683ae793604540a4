# A lab of namespaces that leaves nothing behind

With the Linux data plane, each host needs a namespace that outlives its agent, and anyone must be able to restart
the agent in it from `argv`. A lab that dies must leave nothing. The options here were reasoned about, not measured.

## What holds the namespaces

`ip netns` keeps them with bind mounts. Those survive every process, so a killed lab leaves them until someone sweeps; they make
`rm -r` of the lab's directory fail; and they are copied into other programs' mount namespaces. Links to `/proc/PID/fd/N` need no mount, but lead
into a stranger's namespace once the pid is reused.

So one process, the hypervisor, holds them as open files, and passes one over a Unix socket to whoever asks. When it ends, they end.
It gets SIGTERM and not SIGKILL when an undetached lab's owner dies, since it has the VMs' programs to kill first. It kills only processes with
every thread inside: a test that has one thread there, for a moment, is spared. The price is that the lab does not survive its hypervisor.

A node's `argv` is `perch lab exec ... NODE -- PROGRAM`. That execs, so the pid stays good, and signals and the exit status need no passing on.
A flag on the agent would have kept `argv` equal to what `/proc` shows, but would have put the lab into the product.

## The underlay

A router, not a bridge: a bridge has at most 1,023 ports, and n hosts on it make n² ARP entries, in a table that the whole machine shares and that
holds 1,024 by default. Through a router, each has one neighbour, which is fixed. The caller's namespace gets one device and no firewall rule.
The range comes from 172.16.0.0/12 first, since a host cannot serve a VM with the host's own address, and most tenants are in 10.0.0.0/8.

**A wrong guess.** At first the control servers and reflectors lived in the router's own namespace, so that one chain at prerouting could make every cut at one instant.
The test of one-way cuts failed from control-1 to host-2: what a namespace sends out never passes its prerouting. A drop on the way out is an error to
the sender, and a cut must be silent. So the servers got a namespace of their own, and a cut is now made in two places, one just after the other.

## Rights

`unshare -Ur` without `-n` gives every capability, and lets a thread leave for a new namespace, but not come back. Checking capabilities is therefore not
enough: a thread first re-enters the namespace that it is in. The kernel's features are tried in a namespace that is thrown away, before the lab's directory is made.

The lab was meant to work for anyone inside `unshare -Urnm`, and with stand-ins in the agents' place it did. The first run with real agents failed: Linux 7.3 refuses
an nftables rule that rewrites a packet to any user namespace, and agents mark relayed packets so. On such a kernel the lab needs real root. It tries that rule too, and says so.
