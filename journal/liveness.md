# Who is alive: first-hand bitmaps

**Problem.** A dead host must be gone everywhere in 10 s, with or without a control majority. A cut-off host must keep
its routes. And a host that one reflector cannot hear must stay up if another can, even through a chain of peers.

**Options, by reasoning.**

1. *Gossip how long ago each host was heard, and take the least.* Each trip between two peers makes an age younger by
   its time in transit, and a frozen reflector that wakes and reads its backlog brings the dead back.
2. *Flood only whom each reflector hears itself,* as a bitmap with a path, that expires. 500 bytes every 50 ms, and no
   rumour can go round.

We took the second. The same message carries the sender's cursor, which is how [standbys](standbys.md) see a stall.

**The host's id is in its certificate.** A reflector that has restarted and reaches no control server has no list of
hosts, yet if it hears most of them it must still withdraw a dead one. It takes the fleet's size from the hosts.

**Timers.** Keepalives every 500 ms, a session ends after 2 s, a host is down after 3 s. A reflector knows that it is
cut off after 1.5 s, a full second before it could condemn anyone. Keepalives are not free: an idle fleet of 4,000 costs
the reflectors 1.2 cores (`/proc/PID/stat` over 2 s). So we did not buy a faster verdict with more of them.

**What this missed.** Three holes, found by review and then shown by tests: [routing-review.md](routing-review.md).
