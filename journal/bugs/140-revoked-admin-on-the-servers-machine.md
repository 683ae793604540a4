# Bug 140: a revoked admin's token reads VMs on a cut-off server, from its own machine or through a proxy there

State: partly fixed. It is left for root and the server's own user, who can read its disk, and for a relay that runs as one of them

Found by a developer, by reading or reasoning.

## How it showed

By reading the fix of [bug 30](30-revoked-token-on-a-cut-off-server.md), and then in a test: with no majority, a search from 127.0.0.1 with `X-Forwarded-For: 192.0.2.9` got 200 and the VM.

## Cause

With no majority a server shows VMs to an admin on its own machine, so that the cluster can still be looked into. It goes by the connection's source address.
No header can forge that, and nobody elsewhere can finish a TCP handshake with it. But every user of the machine has it, every caller in a lab, and every caller behind a proxy on that machine.

## Fix

A request with `Forwarded`, `Via`, `X-Forwarded-For` or `X-Real-IP` is not from the server's own machine.

With no majority, the server also looks up who owns the caller's socket, in `/proc/self/net/tcp`. That must be root or the server's own user. Either can read every VM from the server's disk, so the token gives them nothing.

What is left is root and the server's own user themselves, a relay that runs as one of those two and adds no header, and a lab, where all run as one user.

**That cannot be fixed** while a token is what the API asks for, and a trace needs no majority (D35 in [the list of promises](../../checks/PROMISES.md)). In both of these runs the server is cut off at time T.

1. The majority then revokes an admin's token. Its holder asks the server for a trace, through root's relay.
2. Nothing is revoked. Root asks for the same trace with that token, from the program that is the relay in the first run.

The server has the same disk, and gets the same bytes from a socket of the same owner. It must answer in the second, so it does in the first.
A second secret from the server's disk would refuse the second run too, as it would every client that was written to the API's guide. That is the last of D35's trace, of which bug 30 has already taken the rest.
Nor would it stop root, who can read that secret. What such a caller gets is true as of the cut, and nothing is changed or lost.

## Test

`TestAProxyOnTheServersMachineMakesNoCallerLocal`. Without the fix: `with X-Forwarded-For it got 200`. `TestAnUnconfirmedAdminReadsNoVMsOnTheServersOwnMachine` printed `a user who cannot read the server's disk got 200` without the look at the owner.
The tests' callers on the server's machine now have real sockets. `TestAnUnconfirmedAdminReadsNoVMsAsTheServersOwnUser` is expected to fail.

## Cost

With no majority, a trace takes `sudo` on the server's machine, and no such proxy.

## Second reading

Of the first fix: it left every user of the machine, and every plain relay, trusted. The look at the owner came of that.

A later reader: a revoked admin's token was used on a real server that was cut off. Another user got 503 for search, trace, routes and summary: over IPv4, over mapped IPv6, from the server's own address, and as root of a user namespace.
Nine other endpoints showed it no VM's name. Root got the VMs, as is known.

Another reader checked the proof, by reading. It holds on its two stated terms: the server cannot tell the runs apart, and D35 has it answer in one.

A third reader agrees. The same callers are also served, with no reflector's word, by servers that were all resumed ([bug 132](132-resumed-single-server.md)).
Status and the list of hosts are open to any revoked token on a cut-off server by the same two runs, as D35 has those answered from anywhere.
