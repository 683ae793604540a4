# A VM with the address of a host

Linux looks for the host's own addresses before any rule of Perch's, so a VM that had one of them got no packets.
Tenants' packets now skip that one rule, and the host's own packets meet it in the same place as before.
It takes three more rules on a host, and no address is refused: all 8 placements in `TestAVMWithTheAddressOfAHost` work, where the first failed before.

## Options

Only the last was built; the others were reasoned about.

| | |
|---|---|
| Refuse the VM, or the host | The control plane knows one address of a host. Linux also keeps its other addresses and their broadcasts. And a refusal would show a tenant the underlay, and let it keep a new host out |
| Move `lookup local` behind Perch's rules, as the documents used to advise | An operator's rule in between, such as one to a table with a default route, would then take the host's own packets away from it |
| A VRF for each tenant | It needs the same move, and a kernel option that Perch does not otherwise need |
| **Two `goto` rules before it, at the same priority** | Chosen |

Nothing comes before priority 0, but rules of one priority stay in the order in which they were added. So the agent adds its two, adds Linux's rule again, and
deletes the first copy. The host is never without that rule, even if the agent dies half-way. The copy is still marked as the kernel's, so `perch-host --remove`
has nothing to put back: `TestWhatIsNotOursIsReportedAndKeptAndAllElseIsRemoved` compares all rules before and after.

A rule cannot match `perch-*`, so the filter marks what comes from a port, and clears the mark once the packet is routed. Without the filter a port's packets
meet `lookup local` as they always did.

The filter used to drop every fragment for a local address, since the host would put it together before dropping it. That would have cut such a VM off from
large datagrams. It now drops only fragments that still can reach the host: for the gateway, multicast, and the all-ones and all-zeros broadcasts.

The cost is in [probes-in-the-tunnel.md](probes-in-the-tunnel.md#cost).
