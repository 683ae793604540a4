# The lab: addresses and cuts

**Problem.** Any pair of nodes must be cuttable, silently, without touching clients, probes, other labs or
the rest of the machine. The options here were reasoned about, and only the chosen ones were built.

**Addresses.** A namespace for each node needs root, and neighbour tables far beyond Linux's defaults. So each
node has a loopback address in the lab's 127.L.0.0/16. Choosing L by a trial bind is a race, and lock
files outlive crashes and differ between users and namespaces. An abstract Unix socket has none of these faults.
It covers the start; after that the nodes' own sockets, as `/proc/net` lists them, show the range to be taken.
One gap is left: a detached lab with every node dead holds nothing. The search starts at a hash of the
directory, so another lab takes its range about one time in 254, if it starts just then.

**Cuts.** A rule for each pair would be 8 million rules to cut 1,000 hosts from everyone. A cut is two sets
and a rule for each direction: `perch lab cut host-1..host-1000` took 0.08 s in a lab of 4,000, and `heal` 0.06 s.
The drop is on input, because on output the sender gets an error, and a real cut gives none. Clients need no
rule: an unbound socket sends from 127.0.0.1, which is in no set (`TestCuts`).

**What we had wrong.** `lab down` without root passed over the firewall in silence. After `sudo perch lab cut`
that left the table behind, and the next lab in that directory, with the same addresses, would have begun cut.
A file now marks a cut lab, and `down` and `up` both say how to heal it. And `sudo perch lab cut leader`
rewrote `lab.json` as root's, which would have locked its owner out. Both were found by reading the code.

**Many machines.** A lab on one machine is the plan in which every node's machine is a loopback address, so
the same code starts both. The plan is one file with every key in it. A file for each machine would keep
secrets apart, but a lab has none worth that, and one file is easier to copy to a thousand machines.
