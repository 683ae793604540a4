# Each host checks that it forwards

With a blocked tunnel port, a firewall rule that asks for state, or a tap whose QEMU had died, no packet passed while status said HEALTHY, a wait got 200 and no alert fired.
Now each Linux host pings one random peer twice a second, watches its ports' carriers, and reports what it finds with its list of missing ports.
A host's own firewall is named after 1.3 to 1.5 s and the underlay after 5.5 s (`checks/run blocked-tunnel-is-named`), for one ping a round among 2 hosts or 40,000.

## Whose fault is silence?

| Option | |
|---|---|
| A dry run through the host's own tunnel | It comes by `lo`, which nearly every firewall accepts. It is kept for what pings do not pass: the tunnel's device and the eBPF program |
| Ping all peers, or have servers probe | Grows with the fleet |
| Blame a host whose pings go unanswered | With two hosts, or a bad rule on most, the sound host is blamed too |
| **Count pings before and after the firewall, and else ask who else complains** | Chosen. The two above were not built |

The filter shows the agent each ping and pong at the first hook and at the last. If they arrive and do not pass, or the kernel refuses to send, the fault is surely here, and two rounds are enough.
Mere silence takes ten rounds, and names the peers that were tried. A control server believes it only if one of those is a Linux host that it still hears and that does not blame itself.
The kernel echoes pings, so a peer's load does not matter. Rounds are counted in place of seconds, and a late answer counts, so the host's own does not either:
`checks/run overload-raises-no-alarm` found no fault in 665 answers, with 20 hosts on one busy core, freezes of up to 7 s and a fifth of the packets lost.

## Why the host stays up

It could have called itself not ready, and so become headless or down. But one bad rule on all hosts would then stop every change, and a bug in the check would withdraw routes. A finding only changes answers.

## Carriers

A port without a carrier stays wired, so that a guest's first packet passes. Status, the trace and an alert name any such port. But only one that has *lost* its carrier is a problem, or holds up a wait,
as an orchestrator may make the tap, wait, and only then start QEMU. Linux counts a device's carriers, so that outlasts the agent, except for a persistent tap that only its maker ever had open.

## Guests

A port's counters do not say when a drop happened, so the agent compares readings. A mistake is a problem until a packet of the guest's passes, and a note for 10 minutes after.

## Wrong guesses

- That a trace needs no help with a blocked tunnel. Its probe goes one way, and it said REACHABLE of a host that could send nothing.
- That ARP for anything but the gateway shows a wrong netmask. A guest announces its own address after every migration, and the first version blamed it for that.
- That every port without a carrier is a problem. The released guide makes taps with no guest, and its `perch status --wait` then failed.
- That a fault may end with the next round. A trace just after the repair said UNREACHABLE. Now the first answer ends it, and a trace waits for that ping.
- That each round must show the firewall anew. With three of four hosts blocked, one got no ping for a round and took its word back, and the sound host was blamed. Now the finding stands until a packet passes.
- That a forward policy of drop needs a check. The eBPF program passes that hook by: `checks/run forwarding-faults-are-not-silent` has packets arrive.
