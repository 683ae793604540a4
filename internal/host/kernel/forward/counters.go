package forward

import "github.com/kestrel-mobile/perch/internal/protocol/route"

// A Reason says why the program dropped a packet. The numbers index counters that outlive an agent, so add new ones at the end.
type Reason uint8

const (
	NotWired       Reason = iota // The port has no VM on this host.
	WrongMAC                     // The frame's source is not the VM's MAC.
	WrongSource                  // The packet's source, or the sender of an ARP request, is neither the VM's address nor in one of its prefixes. The request is still answered.
	WrongGateway                 // The frame is not for the gateway's MAC.
	OtherARP                     // It is an ARP reply, probe or announcement. Guests that are set up right send those too.
	TooBig                       // The packet would not fit the underlay.
	OtherProtocol                // The frame is neither ARP nor IP, has a VLAN tag, or is IPv6 in a tenant that has none.
	Malformed                    // The packet is cut short, or has IP options, or a wrong length or checksum.
	Expired                      // Its TTL or hop limit ran out.
	NoRoute                      // No other VM has the address, or its host is down.
	NoFilter                     // It came from the tunnel while the nftables filter, which checks the sender, was gone.
	CutOff                       // It came from a host that is cut off, for a VM that is no longer there.
	Loop                         // It had been relayed already, or would go back to the host or the VM that sent it.
	NoMemory                     // The kernel could not rewrite it.
	Multicast                    // It was a multicast, a broadcast, or for an IPv6 link-local address, which guests that are set up right send too.
	OtherDHCP                    // It was a DHCP message that needs no answer, such as a release, or was about another MAC.
	NoMember                     // It was for a prefix of which no member or standby can be reached.
	WrongSource6                 // It is WrongSource for IPv6.
	OtherDiscovery               // It was an IPv6 advertisement, redirect, or check for duplicates. Guests that are set up right send some of those too.
	DeniedOut                    // No rule of the VM's security groups lets it out.
	DeniedIn                     // It was for the VM, and no rule lets it in, or none of its sender's lets it out to this VM's groups.

	// Reasons is how many there are.
	Reasons
)

// String returns the label that metrics use.
func (r Reason) String() string {
	return [Reasons]string{"not_wired", "wrong_mac", "wrong_source", "wrong_gateway", "other_arp", "too_big", "other_protocol", "malformed",
		"expired", "no_route", "no_filter", "cut_off", "loop", "no_memory", "multicast", "other_dhcp", "no_member", "wrong_source6", "other_nd", "denied_out", "denied_in"}[r]
}

// Counters are those of one port, since it was wired.
type Counters struct {
	Sent     uint64     // packets from the VM that were forwarded
	Received uint64     // packets that were forwarded to the VM
	Drops    [32]uint64 // frames from the VM, and those that its groups keep out, by Reason; the spare ones let a later release keep this layout

	LastSource Addr      // of the last drop for WrongSource
	LastSize   uint32    // of the last drop for TooBig: the bytes of the IP packet
	LastMAC    route.MAC // of the last drop for WrongMAC
	_          [2]byte

	LastSource6 [16]byte // of the last drop for WrongSource6
}
