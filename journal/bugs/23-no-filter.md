# Bug 23: with no filter and no agent, or just after a boot, a VM reaches its host and other tenants

State: fixed

Found by the reviewer of the known faults, at `8e48481`.

## How it showed
The threat model listed it. After `nft flush ruleset` with the agent stopped, a VM reached its host, and what the host forwarded entered other hosts' tunnels.
At a boot, libvirt waited only until the agent's process existed. And an agent that had not caught up left the filter empty after `nft flush table ip perch`, as it went by the sets, which stay.

## Cause
Only nftables kept a VM from the host, and the host from forwarding to a tunnel.

## Fix
- A port's rule needs the filter's mark, and another rule keeps the port from the host's own addresses.
- Each port gets a tc filter, the gate, as it appears. It drops everything until the port is wired, and then what Linux would take without asking a rule: broadcasts, multicast, IPv6, packets for the gateway, other ARP.
- Rules keep the host from forwarding to UDP port 4790.
- `perch-filter.service` makes the filter at a boot, and libvirt requires it.
- A host drops a tunnelled packet that has a UDP checksum. No tunnel sends one, and every ordinary socket does. So a program that relays for a guest leads into no tenant, even from a host with no filter.
- An agent that has not caught up compares the filter rule for rule.

Rules and tc filters name one device each, and only nftables knows `perch-*`. So with no agent and no filter, nothing of Perch's can close a port that is new.

We tried a table that a flush leaves alone, on Linux 7.3. With the flag `owner` it outlasted `nft flush ruleset` while its process lived, and went with that process. With `persist` too it outlasted the process, and went with the next flush.
So it takes a process that stays, which is a second agent that can be stopped like the first. The other way is to close every new device by the host's default settings, and those are not Perch's to change.
The VM of such a port reaches its host. To reach a tenant it must then take over a program there.

## Test
Each failed with its part of the fix taken out: `TestWithoutTheFilterAPortPassesNothing` ("a program on a host got the packet"), `TestWithoutTheFilterNothingIsForwardedToATunnel`,
`TestPortsAreClosedAfterABootBeforeAnyAgentRuns` and `TestAFilterThatLostItsRulesAndKeptItsSetsIsNoticed`. `TestAGateThatIsTakenAwayComesBack` covers drift.
`TestWithoutTheFilterNoProgramRelaysIntoATunnel` printed "the victim got 2 packets, not 0" without the line on checksums.

## Cost
With no filter, a host's VMs no longer reach even their own tenant. A firewall that changes the mark of a VM's packets cuts it off. If the filter cannot be made, libvirt does not start.
A network card or middlebox that adds a UDP checksum to the tunnel's packets would lose them all, and probes would not show it; the line's counter would. No real card was tried.
One more rule and one tc filter for each port, whose cost for a packet was not measured. The first start of this version wires each port again, which may lose a few packets.
On a kernel without `CONFIG_NET_SCH_INGRESS` or `CONFIG_NET_CLS_BPF` there is no gate, and the agent logs that.

## Second reading
The tests failed with the gate open, with rule 105 taken out, and with the fence taken out. The last shows that `TestWithoutTheFilterNothingCrossesTenants` can still fail.
The three planted bugs that now also open the gate were still found. `unfiltered`, `world.table` and `TestAnAgentThatCannotCatchUpStillPutsTheFilterBack` only get round the new rules, and require what they did. No new attack was tried.

A tester later ran the line on checksums in a lab with real kernels. With the sender's filter flushed and its agent frozen, an ordinary socket's packet was dropped. One with the checksum turned off arrived, as the threat model says.
50 MB of TCP passed whole, both straight and through a relay.

## The guard, which ended it

"It takes a process that stays" was a wrong guess. An owned table needs only its socket to stay open, and systemd keeps descriptors for a unit.
So `perch-host --close` makes the tables `perch-guard`, and leaves their socket in the store of `perch-filter.service`, which stays active after it has exited.
The agent's own unit would not do: its store is emptied when it is stopped, which is the very case. A netfilter eBPF link would need a GPL licence, and cannot close ARP.

`TestAPortThatComesWithNoAgentAndNoFilterIsClosed` now passes. `checks/run guard-outlasts-a-flush` also closes the socket, and sees the port open.

The cost: nothing else can change those tables, so `perch-host --remove` asks for the unit to be stopped, and a saved `nft list ruleset` must leave them out.
A host that is not run by systemd has no guard.

## Status names a host that lacks it

The agent looks for the guard's table each second, and `perch status` has the note `host_lacks_guard` (`TestStatusNamesAHostThatLacksTheGuard`). That closes nothing: without the unit, this bug and [623](623-renamed-port.md) remain.
