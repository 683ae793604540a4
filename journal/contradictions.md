# Where the documents of 87a1b11d contradicted each other

A reader of all the documents listed twenty places. This is what became of each. No promise was narrowed: where the system still falls short, [the limits](../docs/limits.md) say so.

| | The contradiction | What was done |
|---|---|---|
| C1 | Only an admin may name a port, yet `perch libvirt` does | Mended: a host's token needs the VM's ticket |
| C2 | One reflector is enough for a majority, yet it needs most | The promise stands, and [P1](bugs/P1-one-reflector-is-enough.md) has the proof that it cannot be kept |
| C3 | A renamed port is closed with no agent, but not on a host that has not booted since an upgrade | That was the upgrade from 9c4be32, whose hosts lack the filter's unit until they boot |
| C4 | Tenant ids are never reused, yet a restore can | The promise stands. See bug 327 |
| C5 | A fleet starts with no control server, yet a host that boots waits for a leader | Two senses of "starts". pods.md now says which, and names P7 |
| C6 | An atomic batch's limits are judged at its end, but those of groups at each op | Mended at level 12: see bug 1602 |
| C7 | No guest passes a group, and no change drops what both states allow, yet three cases did | 890 and the replies to a VM that has left a group are mended. See bug 891 for the third |
| C8 | The way back loses no packet, yet may lose one | That was the way back to 9c4be32, which this release does not have |
| C9 | A host with no agent keeps its traffic however long, yet not through a restore | The promise stands, and liveness.md has the exception |
| C10 | A wait's 200 holds in an upgrade, but not at level 10 | Mended at level 11, from which this release upgrades |
| C11 | Every request is answered in 5 s, but not in a flood | The promise stands. See bug 54 |
| C12 | A refusal is not remembered, but a batch's is | The promise stands. Bug 03 has why a repeat is unsafe without that |
| C13 | A trace needs no majority, yet does from another machine | The promise stands. Bug 30 has the proof |
| C14 | One flow goes to one VM, yet a UDP flow with some fragments can reach two | Open. A cure lost datagrams, and was undone: [bug 1620](bugs/1620-udp-fragments-miss-their-member.md) |
| C15 | A gateway whose router is lost is left, but not while the servers are down | Open. To leave is a write, and B2 has none saved with no majority: [bug 1661](bugs/1661-gateway-is-not-left-with-no-servers.md) |
| C16 | Every host is right in tens of milliseconds, which was a p99 on one machine | The README gives the promise of 3 s, and says where the figure is from |
| C17 | A host's token changes nothing on another host, yet could take any VM | Mended by tickets, for every VM from level 12 on |
| C18 | OpenAPI and the guides listed different ops, protocols and rights | Each list has them all |
| C19 | A host has 2 s or 2.5 s to answer an assignment | It has 2.5 s. linux.md was wrong |
| C20 | The list of promises was behind the documents | It has been brought up to them |
