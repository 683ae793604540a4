package kernel

import (
	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
)

// The filter's three tables have one name.
const tableName = "perch"

var (
	ipTable  = &nftables.Table{Name: tableName, Family: nftables.TableFamilyIPv4}
	ip6Table = &nftables.Table{Name: tableName, Family: nftables.TableFamilyIPv6}
	arpTable = &nftables.Table{Name: tableName, Family: nftables.TableFamilyARP}

	// peers maps the address of every other host to its id.
	// A set must state a byte order that is the machine's. Otherwise nft lists its numbers turned round, and loads them so.
	peers = &nftables.Set{ID: 3, Table: ipTable, Name: "peers", KeyType: nftables.TypeIPAddr, IsMap: true,
		DataType: nftables.TypeMark, DataByteOrder: binaryutil.NativeEndian}
	// quotable has those addresses again, for quotesPeer.
	quotable = &nftables.Set{ID: 8, Table: ipTable, Name: "quotable", KeyType: nftables.TypeClassID, KeyByteOrder: binaryutil.NativeEndian}
)

const (
	first = -450 // before connection tracking puts fragments together
	last  = 450  // after whatever else may set a mark
)

// ruleset is the whole filter. No packet that the program forwards meets it, but inside a packet of the tunnel's. It has two jobs.
//
// It guards the tunnel's socket. It lets in only what comes from a host of the fleet, and marks that for the
// program: with the id of the host, or as relayed already. It lets only the tunnel and the agent send to another host's.
//
// And it closes a port that has no program yet. It knows ports by the start of their names,
// so one is closed from the moment that it appears, with or without an agent.
//
// Each test costs every tunnelled packet time. So the lines that such a packet passes are few, and those about devices are in chains of their own.
func (k *Kernel) ruleset() []table {
	const unguarded, outbound = "the port has no program yet", "the host must not reach a VM"
	self := k.Listen
	toTunnel := all(isUDP, is(destinationPort, port(self.Port())))
	toSelf := is(destination, self.Addr().AsSlice())
	fromSelf := is(source, self.Addr().AsSlice())
	arriving := plain("to-tunnel",
		line("put together, it could end in another tenant's bytes: lower the guests' MTU", isFragment, drop),
		line("shows the agent whether the host's firewall drops pings and pongs", carriesProbe, ofNoTenant, toAgent),
		line("tenants' flows would fill the host's table of connections", notrack))
	if k.filter.seesRoutes {
		arriving.lines = append(arriving.lines,
			line("", fromUplink, accept),
			line("", deviceHasDestination, accept),
			line("from a guest's second interface, say, with a host's address", isNot(inputName, name("lo")), noWayBackByDevice, drop))
	}
	return []table{{ipTable, []*nftables.Set{peers, quotable, uplinks, highBytes, lowBytes}, []chain{
		hooked("prerouting", unix.NF_INET_PRE_ROUTING, first,
			line("", fromOurs, jump("from-own-device")),
			line("", toTunnel, toSelf, goTo("to-tunnel"))),
		plain("from-own-device",
			line(unguarded, fromPort, drop),
			line("the end of a dry run to a port", fromTunnel, isProbe, toAgent, drop),
			line("the tunnel has no program", fromTunnel, drop)),
		arriving,

		hooked("input", unix.NF_INET_LOCAL_IN, last,
			line("", toTunnel, goTo("from-peer")),
			line("forged, it would lose every tenant's large packets to that host; Linux checks only those about TCP",
				saysTooBig, isNot(quotedProtocol, []byte{unix.IPPROTO_TCP}), quotesPeer, drop)),
		plain("from-peer",
			line("the tunnel also listens on the host's other addresses", isNot(destination, self.Addr().AsSlice()), drop),
			line("", carriesProbe, jump("probe")),
			line("no tunnel sends a checksum: this is from a program on a host that has lost its filter", isNot(udpChecksum, port(0)), drop),
			line("the VM of a prefix that the sender chose, for the program", hasTag, takeTagAndSet),
			line("the sender's security groups, for the program", hasSet, takeSet),
			line("", isNot(sourcePort, port(relayPort)), markBy(peers, source), accept),
			line("relayed once already", markBy(peers, source), markAs(forward.RelayedMark), accept),
			line("not from a host of the fleet", drop)),
		plain("probe",
			line("", isLookalike, goBack),
			line("the agent's dry run, which is forwarded until it would leave", is(inputName, name("lo")), toAgent, markAs(forward.DryRunMark), accept),
			line("a probe, which the agent passes on", toAgent),
			line("a ping is echoed, which shows that this kernel runs and has had a table", carriesPing, isUDP, isNot(sourcePort, port(relayPort)), markBy(peers, source), clearMark, sendBack(self.Addr())),
			line("the end of a probe", drop)),

		hooked("forward", unix.NF_INET_FORWARD, first,
			line("the underlay must not reach a VM", toPort, drop),
			line("the underlay must not reach a VM", toDetour, drop),
			line("the underlay must not reach a VM", intoTunnel, drop),
			line("what is masqueraded would pass for this host", toTunnel, drop)),

		// This chain and "sent" keep the priorities that they have in release 87a1b11d: to replace a chain could lose a packet.
		hooked("output", unix.NF_INET_LOCAL_OUT, first-1,
			line("", toOurs, jump("to-own-device")),
			line("what nearly all of the tunnel's packets are", toTunnel, trusted, unmarked, fromSelf, notrack, accept),
			line("from a VM in a security group", toTunnel, fromSelf, putSet, trust, unmarked, notrack, accept),
			line("a program may be relaying for a guest, as QEMU's user networking does", toTunnel, fromASocket, untrusted, drop),
			line("", toTunnel, fromSelf, notrack, goTo("to-peer"))),
		plain("dry-run",
			line("", isLookalike, goBack),
			line("the end of a dry run to a host", toAgent, drop)),
		plain("to-own-device",
			line(outbound, toPort, drop),
			line(outbound, toDetour, drop),
			line(outbound, intoTunnel, drop)),
		hooked("sent", unix.NF_INET_LOCAL_OUT, last, line("", toTunnel, clearPriority)),
		plain("to-peer",
			line("", unmarked, accept),
			line("tells a host that is cut off which VM of a prefix was chosen", hasMark(forward.TaggedMark), isUDP, putTag, clearMark, accept),
			line("", carriesProbe, jump("dry-run")),
			line("tells the next host not to relay", isUDP, setSourcePort(relayPort), clearMark)),
	}}, {ip6Table, nil, []chain{
		hooked("prerouting", unix.NF_INET_PRE_ROUTING, first,
			line(unguarded, fromPort, drop),
			line("the tunnel has no program", fromTunnel, drop)),
		hooked("input", unix.NF_INET_LOCAL_IN, last,
			line("the tunnel also listens on IPv6, where no host of the fleet is", toTunnel, drop)),
		hooked("postrouting", unix.NF_INET_POST_ROUTING, first,
			line(outbound, toPort, drop),
			line(outbound, toDetour, drop),
			line(outbound, intoTunnel, drop)),
	}}, {arpTable, nil, []chain{
		hooked("input", arpIn, first, line(unguarded, fromPort, drop)),
	}}}
}
