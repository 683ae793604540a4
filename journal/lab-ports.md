# How the lab moves a VM's port

A lab's VM is a network namespace, and must keep its sockets when it moves. The gap in a ping across a
move is one of Perch's figures, so the lab must not add to it unseen.

## Options

**Move the veth's outer end to the new host's namespace.** This was the first version (2a33b78). It is one request,
and it worked. But each move took about 30 ms, and a hundred at once took a hundred times as long, though each had its own thread. The
kernel waits for an RCU barrier in the middle of such a move, holding the lock that every change to a device or a
route needs, in any namespace. So the lab would have stalled the very agents that it is there to measure.
The guest also saw its link drop, which a migrating guest does not.

**Delete the veth and make another.** A deletion waits for its barrier after giving up the lock. But the guest would
lose its device, its routes and its ARP entry, and a capture in it would end. Not built.

**A bridge or a tc redirect between the guest's veth and a new one.** The port stays a veth. But the far end of a veth can send only once a work queue
has noticed the carrier, so a port that is up may yet lose a packet. Not built.

**A macvlan in passthru mode on the far end of a veth that never moves.** Chosen. It is created up, in the host's namespace, in one
request, and deleted from there: to an agent, just what a tap does. The guest sees only silence. The cost is one more kernel option,
and that the lab's ports are neither taps nor veths, which the agent does not look at.

`go test ./internal/lab/hypervisor -run - -bench Move -benchtime 10x` (3x for the first row), from the API's answer until every port has arrived, on 32 cores that were busy with other work:

| | 1 VM | 100 VMs |
|---|---|---|
| Move the veth, and the stream as it was | 50 ms | 3,056 ms |
| Macvlan, waiting for the kernel to answer the deletion | 39 ms | 286 ms |
| Macvlan, going on as soon as the old one is gone | 5 ms | 262 ms |

## Two things on the way

The first measurement had every port leave 20 ms after the API's answer. `/v1/changes` rested for 20 ms after each waking, so that
writes do not wake every stream, and so it delayed a lone change too. Now it keeps its wakings 20 ms apart instead. The bound on the
work is the same, and a change after a lull goes out at once. Any real orchestrator gains as well.

The hypervisor follows every control server at once and takes each change from the first to tell it. One stream would be silent for 3 s
when its server is paused, and that delay would be taken for Perch's.

Of quick moves from A to B to C, the port may skip B. Each VM has a goroutine that heads for the last place wanted, so there is no queue to fall behind.

## The macvlan's own cost

With real agents, a move took about 40 ms to converge, and the agent's debug log put 19 to 29 ms of that in wiring the port. We guessed nftables; it was
the one request that sets the gateway's MAC. Twenty of those through `ip -batch` take 0.613 s on a macvlan that is up, 0.005 s on a tap and 0.004 s on a veth.
That is a cost of the lab and not of a real port, so the lab's ports now come with that MAC: wiring then took 0.4 to 2.9 ms, and a move 13 to 21 ms.
The price is that these ports no longer show that the agent changes a MAC. `TestATapIsWired` and the tests of `internal/kernel` do.

## Two bugs of the lab

On Debian's Linux 6.1, booted in QEMU, no port ever came: "file exists". The veth's end had the port's name, and that kernel looks for a clash in the
namespace that asks, though the device is made for another. The end now has a name of its own.

Once, on a busy machine, a traffic test failed because `perch lab exec` read an end of file from the hypervisor. A reader of a packet socket can be told that,
if the other side writes and closes at just that moment. A scratch program that does only this saw it 2 times in 599,910, and never in 705,308 when the server
let the client hang up first, as it now does. That is the only cause that we found; the one failure cannot prove that it was this.
