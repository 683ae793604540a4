package kernel

import (
	"slices"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"
)

// The filter's three tables have one name.
const tableName = "perch"

var (
	ipTable  = &nftables.Table{Name: tableName, Family: nftables.TableFamilyIPv4}
	ip6Table = &nftables.Table{Name: tableName, Family: nftables.TableFamilyIPv6}
	arpTable = &nftables.Table{Name: tableName, Family: nftables.TableFamilyARP}

	portAndAddr = nftables.MustConcatSetType(nftables.TypeIFName, nftables.TypeIPAddr)
	addrAndMark = nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeMark)

	// wired holds each wired port with its VM's address. A table can see only its own sets, so there are two.
	wired    = &nftables.Set{ID: 1, Table: ipTable, Name: "wired", KeyType: portAndAddr}
	wiredARP = &nftables.Set{ID: 2, Table: arpTable, Name: "wired", KeyType: portAndAddr}
	// peers maps the address of every other host to its id, and origins holds the same pairs as keys.
	peers   = &nftables.Set{ID: 3, Table: ipTable, Name: "peers", KeyType: nftables.TypeIPAddr, IsMap: true, DataType: nftables.TypeMark}
	origins = &nftables.Set{ID: 4, Table: ipTable, Name: "origins", KeyType: addrAndMark}
	// quotable has those addresses again, for quotesPeer.
	quotable = &nftables.Set{ID: 8, Table: ipTable, Name: "quotable", KeyType: nftables.TypeClassID}
)

const (
	first = -450 // before connection tracking puts fragments together
	last  = 450  // after whatever else may set a mark
)

// These marks are no host's id.
const (
	relayed   = 1 << 31    // the packet has been relayed once
	beganHere = 0x70000000 // it is from a VM of this host, or from its agent (probes.go)
)

// ruleset is the whole filter. It knows ports by the start of their names, so
// one is closed from the moment that it appears, with or without an agent.
//
// A packet's mark says where it came from. One from a port has beganHere until it
// has been routed, to skip the rule for local addresses (rules.go), and then none. One from
// the tunnel needs a mark to pass the fence (rules.go): relayed, or else the id of
// the host that sent it.
//
// No tunnelled packet is a fragment. Only the first would have the tenant's id, so
// one that was put together could end in another tenant's bytes.
func (k *Kernel) ruleset() []table {
	self := k.Listen
	const reassembles = "the host would put fragments together before it dropped them"
	toTunnel := all(isUDP, is(destinationPort, port(self.Port())))
	toSelf := is(destination, self.Addr().AsSlice())
	arriving := plain("to-tunnel",
		line("put together, it could end in another tenant's bytes: lower the guests' MTU", isFragment, drop),
		line("tenants' flows would fill the host's table of connections", notrack))
	if k.filter.seesRoutes {
		arriving.lines = append(arriving.lines,
			line("", deviceHasDestination, accept),
			line("", fromUplink, accept),
			line("from a guest's second interface, say, with a host's address", isNot(inputName, name("lo")), noWayBackByDevice, drop))
	}
	inside := plain("inside",
		line("not wired, or not to the VM's address", toPort, lacks(wired, outputName, destination), drop),
		line("", fromPort, clearMark, accept),
		line("the underlay must not reach a VM", isNot(inputName, name(Tunnel)), drop),
		line("a packet is relayed at most once", intoTunnel, hasMark(relayed), drop))
	if k.filter.seesRealms {
		inside.lines = slices.Insert(inside.lines, 0, line("by a route that is not Perch's, which could lead to another tenant", byAnothersRoute, drop))
	}
	return []table{{ipTable, []*nftables.Set{wired, peers, origins, quotable, cutOff, runs, left, uplinks}, []chain{
		hooked("prerouting", unix.NF_INET_PRE_ROUTING, first,
			line("", fromPort, goTo("from-port")),
			line("", fromTunnel, fromCutOff, goTo("from-cut-off")),
			line("", fromTunnel, clearPriority, goTo("tenant")),
			line("", toTunnel, toSelf, goTo("to-tunnel"))),
		arriving,
		sourcesChain(),
		plain("from-port",
			line("not wired, or not from the VM's address", lacks(wired, inputName, source), drop),
			line("to itself, which would cause an ICMP redirect", holds(wired, inputName, destination), drop),
			line("of unstated length, which could cause an ICMP error", is(length, port(0)), drop),
			line("", markAs(beganHere), goTo("tenant"))),
		plain("tenant",
			line("would expire here, and cause an ICMP error", below(ttl, []byte{2}), drop),
			line("IP options would show the host's addresses", hasOptions, drop),
			line("tenants with the same addresses must not share connections or fragments", notrack),
			line("", isFragment, goTo("fragment"))),
		plain("fragment",
			line(reassembles, is(destination, Gateway.AsSlice()), drop),
			line(reassembles, outside(destination, []byte{1, 0, 0, 0}, []byte{223, 255, 255, 255}), drop)),

		hooked("input", unix.NF_INET_LOCAL_IN, last,
			line("a VM must not reach the host", fromPort, drop),
			line("a VM must not reach the host", fromTunnel, drop),
			line("forged, it would lose every tenant's large packets to that host; Linux checks only those about TCP",
				saysTooBig, isNot(quotedProtocol, []byte{unix.IPPROTO_TCP}), quotesPeer, drop),
			line("", toTunnel, goTo("from-peer"))),
		plain("from-peer",
			line("the tunnel also listens on the host's other addresses", isNot(destination, self.Addr().AsSlice()), drop),
			line("", carriesProbe, goTo("probe")),
			line("no tunnel sends a checksum: this is from a program on a host that has lost its filter", isNot(udpChecksum, port(0)), drop),
			line("", isUDP, isNot(sourcePort, port(relayPort)), markBy(peers, source), noteTenant, accept),
			line("relayed once already", markBy(peers, source), markAs(relayed), accept),
			line("not from a host of the fleet", drop)),
		plain("probe",
			line("the agent's dry run, which is forwarded until it would leave", is(inputName, name("lo")), toAgent, markAs(beganHere), accept),
			line("a probe, which the agent passes on", toAgent),
			line("a ping is echoed, which shows that this kernel runs and has had a table", carriesPing, isUDP, isNot(sourcePort, port(relayPort)), markBy(peers, source), clearMark, sendBack(self.Addr())),
			line("the end of a probe", drop)),

		hooked("forward", unix.NF_INET_FORWARD, first,
			line("", toPort, goTo("inside")),
			line("", intoTunnel, goTo("inside")),
			line("a VM must not reach the underlay", fromPort, drop),
			line("a VM must not reach the underlay", fromTunnel, drop),
			line("what is masqueraded would pass for this host", toTunnel, drop)),
		inside,
		hooked("forwarded", unix.NF_INET_FORWARD, last,
			line("the end of a dry run", isProbe, toPort, toAgent, drop)),

		hooked("output", unix.NF_INET_LOCAL_OUT, first,
			line("the host must not reach a VM", toPort, drop),
			line("the host must not reach a VM", intoTunnel, drop),
			line("about a VM's packet that is too big for any route, which it would quote to the underlay", saysTooBig, outside(quotedLength, port(1), port(routeMTU)), drop),
			line("a program may be relaying for a guest, as QEMU's user networking does", toTunnel, fromASocket, notFromAgent, drop),
			line("", toTunnel, fromASocket, clearPriority),
			line("", toTunnel, is(source, self.Addr().AsSlice()), notrack, goTo("to-peer"))),
		plain("to-peer",
			line("", unmarked, accept),
			line("the end of a dry run", carriesProbe, toAgent, drop),
			line("a packet is never relayed to where it began", holds(origins, destination, mark), drop),
			line("tells the next host not to relay", isUDP, setSourcePort(relayPort), clearMark)),
	}}, {ip6Table, nil, []chain{
		hooked("prerouting", unix.NF_INET_PRE_ROUTING, first,
			line("tenants have no IPv6", fromPort, drop),
			line("tenants have no IPv6", fromTunnel, drop)),
		hooked("input", unix.NF_INET_LOCAL_IN, last,
			line("the tunnel also listens on IPv6, where no host of the fleet is", toTunnel, drop)),
		hooked("postrouting", unix.NF_INET_POST_ROUTING, first,
			line("tenants have no IPv6", toPort, drop),
			line("tenants have no IPv6", intoTunnel, drop)),
	}}, {arpTable, []*nftables.Set{wiredARP}, []chain{
		hooked("input", arpIn, first,
			line("", fromPort, is(arpTarget, Gateway.AsSlice()), holds(wiredARP, inputName, arpSender), accept),
			line("a VM may ask only for its gateway, and only as itself", fromPort, drop)),
	}}}
}
