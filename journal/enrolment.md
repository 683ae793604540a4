# Joining, renewing and leaving

## Renewal keeps the key

Hosts speak only to reflectors, and link no HTTP client. So how does a host get a new certificate from a control server?

| Option | |
|---|---|
| A new key each time, by a request that the old key signs | The reflector must not be able to swap the key, so the request needs a signature of its own, and the two files must change on disk in one step. A crash between the answer and the write needs a protocol too |
| Keep the key, and send a message in the routing session | The reflector must remember who asked, match answers to sessions, and limit each host, all beside the loop that sets the time to last host |
| **Keep the key, on a connection of its own** | One handshake every four months. The relay, the wire format and the simulator know nothing of it |

None was measured: the third was least code. The answer is worth nothing to anyone without the key, so nobody on the way is trusted.
The price is that a stolen key is good until its node is removed; a short life does not end it, since the thief can renew too.
What a short life does bound is how long a *removed* node's certificate is good with a reflector that never heard of the removal.

A control server asks for a barrier before it renews, or one with an old disk would renew a removed host. Any host can ask at any time, and
a barrier is an entry in the log, so renewals share the one that unknown tokens use: at most ten a second.

## The key tells a repeat from a rival

A join has several steps, and may be cut short after any. The joiner saves its key first, and its certificate last; the log ties the name to
that key. So the same command can be run again, even with a new invitation, and no idempotency key is needed. The way back for an expired
node is the same command, showing its old certificate.

Three holes were found by thinking like a thief, before any test:

- A public key is no secret. With a used invitation and the public key of the control server that used it, anyone could have "repeated" the
  join and got the CA's key. So the request is a CSR, which proves the key.
- Every certificate is good for a TLS server. A host that gave a control server's IP as its address could have posed as the API, and collected
  admins' tokens. So only control servers' certificates carry an address.
- A removed host could have used its own invitation again, as a "repeat". A repeat now needs the name to be tied to the key still, and
  removal unties it.

## A freed block needs no quarantine

The first thought was to hold a removed host's block back until its markers were released. There is no need. With no VM on the host nobody is
at home in its block, so every address in use there is an exception or a marker. The next owner begins with no VMs, so they stay exactly that, and
no route changes. The intent's twin test now removes and replaces hosts at random, and checks the table after every command.
That is the intent's side only. What hosts and reflectors hold beside the table could still lead to a block's last owner in three ways, which were
closed when the simulator learned to replace hosts (fd64c7b).

A removed host stays in the intent as a record, because receipts and history name hosts by id. One thing did change: a server used to answer for a
host from its own disk, as registrations never changed. Now it first passes one barrier after it starts.

After a restore, hosts that joined since the backup still have good certificates, and their ids would be given out again. Seqs and tenant ids jump
past all that could have been issued, but host ids index arrays on every host. They skip 1,024, which is a guess and no guarantee.

## Clients learn the servers from a header

A tenant's token may not list the members, and a second request for every command would be waste. So each answer carries the list, with the roster's
version, so that a server which is behind cannot take a client back.
