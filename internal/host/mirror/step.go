package mirror

import (
	"fmt"
	"maps"
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Layer says which of two routes for one address counts. From the top down, a
// tenant's table has wired ports, exceptions, vacancies and blocks, and drops the rest.
// A block can be a /32, so the length of a prefix is not enough to tell.
type Layer uint8

const (
	// Block is one share of one tenant, as release 9c4be32 had them. A kernel that 87a1b11d took over from that
	// has these until the first plan, which sets the shares (blocks.go). They count only while their tenant has no Layout.
	Block Layer = iota
	// Vacancy drops a run of vacant addresses, within one block.
	Vacancy
	// Exception is one address. One that drops lies under every VM of this host,
	// since a port is unwired as soon as its device goes.
	Exception
)

func (l Layer) String() string { return [...]string{"block", "vacancy", "exception"}[l] }

// Route is a route in a tenant's table. Tenant, Layer and Prefix name it.
type Route struct {
	Tenant route.TenantID
	Layer  Layer
	Prefix netip.Prefix
	Via    netip.Addr // the host to tunnel to; the zero Addr drops
}

// Wiring joins a VM's port to its tenant's table, in both directions.
type Wiring struct {
	Port   route.Port
	Tenant route.TenantID
	Addr   netip.Addr
	MAC    route.MAC // the guest's
}

// Peer is another host of the fleet, from which packets are taken. Addr names it.
type Peer struct {
	Addr netip.Addr
	ID   route.HostID
}

// A Source says which packets are taken from a host that is cut off; see sources.go.
type Source struct {
	Kind   SourceKind
	Host   route.HostID
	Share  route.Share    // only for Owns
	Tenant route.TenantID // this and Prefix are only for Runs and Left
	Prefix netip.Prefix
}

// SourceKind is what a Source says.
type SourceKind uint8

const (
	CutOff SourceKind = iota // Host's packets are taken only from what it Owns or Runs, less what has Left
	Runs                     // Prefix is an address from another's block that is at Host
	Left                     // Prefix is an address from Host's block that is elsewhere, or stopped
	Owns                     // Share is Host's block, in every tenant
)

func (k SourceKind) String() string { return [...]string{"is cut off", "runs", "has lost", "owns"}[k] }

// Op is what a step does. To do any of them twice is the same as to do it once,
// and to remove what is not there is no error.
type Op uint8

const (
	SetRoute    Op = iota // adds Route, or replaces the one of its name with no moment between
	DeleteRoute           // ignores Route.Via
	OpenTenant            // leads packets that come through the tunnel to Tenant's table, and sets its Layout
	CloseTenant           // leaves Tenant's routes, which later steps delete
	Wire                  // also completes a Wiring that is there in part
	Unwire                // removes what is left of a Wiring, though its port may be gone
	AddPeer               // adds Peer, or replaces the one of its name
	RemovePeer
	AddSource
	RemoveSource
	SetShare // sends Share, of every tenant, to Route.Via
	DeleteShare
	SetDHCP // has the kernel answer the guests of Tenant
	DeleteDHCP
	SetIPv6 // has the kernel carry the IPv6 of Tenant
	DeleteIPv6
	SetPrefix // this and the rest have Step.Prefix
	DeletePrefix
	SetGroup // replaces all of its slots at once
	DeleteGroup
	AddSender
	RemoveSender
	SetGroupSets // makes GroupSets the newest version of Tenant's, which Wire and Regroup give to ports
	Regroup      // gives Wiring, if it is wired, Groups and the newest version of its tenant's sets, both at once
	FillPolicies // does a part of the work of Tenant's next SetGroupSets, for these GroupSets, and changes no verdict
)

func (op Op) String() string {
	return [...]string{"set", "delete", "open", "close", "wire", "unwire", "add", "remove", "note", "forget", "set", "delete", "set", "delete", "set", "delete",
		"set", "delete", "set", "delete", "add", "remove", "set", "regroup", "fill"}[op]
}

// Step is one change to a kernel. Its Op says which fields are set.
type Step struct {
	Op     Op
	Route  Route
	Tenant route.TenantID
	Share  route.Share
	Layout Layout
	Wiring Wiring
	Peer   Peer
	Source Source
	DHCP   *DHCP
	IPv6   *IPv6
	Prefix *PrefixChange

	Groups    route.Groups // of Wiring; for Unwire, those that it had
	GroupSets *GroupSets
}

// Alongside reports whether a step need not wait for the one before it. Those
// that need not may go to the kernel in one batch, and any of them may fail
// without harm to the others.
func (s Step) Alongside(before Step) bool {
	if s.Prefix != nil && before.Prefix != nil && byLength(s.Prefix.Name, before.Prefix.Name) != 0 {
		return false
	}
	return s.Op == before.Op && s.Route.Layer == before.Route.Layer && s.Source.Kind == before.Source.Kind
}

func (s Step) String() string {
	switch r, w := s.Route, s.Wiring; {
	case s.Op == SetRoute && r.Via.IsValid():
		return fmt.Sprintf("set %v %v of tenant %d via %v", r.Layer, r.Prefix, r.Tenant, r.Via)
	case s.Op == SetRoute:
		return fmt.Sprintf("set %v %v of tenant %d to drop", r.Layer, r.Prefix, r.Tenant)
	case s.Op == DeleteRoute:
		return fmt.Sprintf("delete %v %v of tenant %d", r.Layer, r.Prefix, r.Tenant)
	case s.Op == SetShare:
		return fmt.Sprintf("set share %d via %v", s.Share, r.Via)
	case s.Op == DeleteShare:
		return fmt.Sprintf("delete share %d", s.Share)
	case s.Op == OpenTenant || s.Op == CloseTenant:
		return fmt.Sprintf("%v tenant %d", s.Op, s.Tenant)
	case s.Op == SetDHCP || s.Op == DeleteDHCP:
		return fmt.Sprintf("%v the DHCP options of tenant %d", s.Op, s.Tenant)
	case s.Op == SetIPv6 || s.Op == DeleteIPv6:
		return fmt.Sprintf("%v the IPv6 of tenant %d", s.Op, s.Tenant)
	case s.Op == SetPrefix || s.Op == DeletePrefix:
		return fmt.Sprintf("%v prefix %v of tenant %d", s.Op, s.Prefix.Name.CIDR, s.Prefix.Name.Tenant)
	case s.Op == SetGroup || s.Op == DeleteGroup:
		return fmt.Sprintf("%v group %x", s.Op, s.Prefix.Target.Group)
	case s.Op == AddSender || s.Op == RemoveSender:
		return fmt.Sprintf("%v sender %x", s.Op, s.Prefix.Sender)
	case s.Op == SetGroupSets:
		return fmt.Sprintf("set the security groups of tenant %d", s.Tenant)
	case s.Op == FillPolicies:
		return fmt.Sprintf("fill %d policies of tenant %d", len(*s.GroupSets), s.Tenant)
	case s.Op == Wire || s.Op == Unwire || s.Op == Regroup:
		return fmt.Sprintf("%v %s as %v of tenant %d", s.Op, w.Port.Name(), w.Addr, w.Tenant)
	case s.Op == AddSource || s.Op == RemoveSource:
		text := fmt.Sprintf("%v that host %d %v", s.Op, s.Source.Host, s.Source.Kind)
		if s.Source.Kind == Owns {
			text += fmt.Sprintf(" share %d", s.Source.Share)
		} else if s.Source.Kind != CutOff {
			text += fmt.Sprintf(" %v of tenant %d", s.Source.Prefix, s.Source.Tenant)
		}
		return text
	}
	return fmt.Sprintf("%v peer %d at %v", s.Op, s.Peer.ID, s.Peer.Addr)
}

// State is all that is ours in a kernel, as read back from it. Each map holds
// what is there at all, and true for what is just as its step would leave it.
type State struct {
	Routes  map[Route]bool
	Tenants map[route.TenantID]bool // the open ones
	Wirings map[Wiring]bool         // false, too, if the port is gone
	Peers   map[Peer]bool
	Sources map[Source]bool
	Ports   map[route.Port]bool // the devices that have a port's name; true if they can be wired

	Layouts map[route.TenantID]Layout  // of the open tenants, unless zero
	Shares  map[route.Share]netip.Addr // the host of each, if that is another and is up or headless
	DHCP    map[route.TenantID]DHCP
	IPv6    map[route.TenantID]IPv6

	Prefixes map[PrefixName]Target
	Groups   map[Group]*Slots
	Senders  map[Sender]bool

	PortGroups map[Wiring]route.Groups // unless zero
	WithGroups map[route.TenantID]bool // the tenants that have any GroupSets

	// Exposed says that what keeps tenants apart has been tampered with. That cannot wait for a table.
	Exposed bool
}

// NewState returns the state of a kernel that has nothing of ours.
func NewState() *State {
	return &State{Routes: map[Route]bool{}, Tenants: map[route.TenantID]bool{}, Wirings: map[Wiring]bool{}, Peers: map[Peer]bool{},
		Sources: map[Source]bool{}, Ports: map[route.Port]bool{}, Layouts: map[route.TenantID]Layout{}, Shares: map[route.Share]netip.Addr{},
		DHCP: map[route.TenantID]DHCP{}, IPv6: map[route.TenantID]IPv6{}, Prefixes: map[PrefixName]Target{}, Groups: map[Group]*Slots{}, Senders: map[Sender]bool{},
		PortGroups: map[Wiring]route.Groups{}, WithGroups: map[route.TenantID]bool{}}
}

// Clone returns a state that shares no map with s.
func (s *State) Clone() *State {
	return &State{Routes: maps.Clone(s.Routes), Tenants: maps.Clone(s.Tenants), Wirings: maps.Clone(s.Wirings), Peers: maps.Clone(s.Peers),
		Sources: maps.Clone(s.Sources), Ports: maps.Clone(s.Ports), Layouts: maps.Clone(s.Layouts), Shares: maps.Clone(s.Shares),
		DHCP: maps.Clone(s.DHCP), IPv6: maps.Clone(s.IPv6), Prefixes: maps.Clone(s.Prefixes), Groups: maps.Clone(s.Groups), Senders: maps.Clone(s.Senders), Exposed: s.Exposed,
		PortGroups: maps.Clone(s.PortGroups), WithGroups: maps.Clone(s.WithGroups)}
}

// Believed returns the hosts that the kernel sends packets to. Whoever set its routes
// must have believed them to be up or, if their sources are checked, headless.
func (s *State) Believed() (up, headless route.HostSet) {
	used := map[netip.Addr]bool{}
	for r := range s.Routes {
		used[r.Via] = true
	}
	for _, via := range s.Shares {
		used[via] = true
	}
	for p := range s.Peers {
		switch {
		case !used[p.Addr] || p.ID > route.MaxHost:
		case s.Sources[Source{Kind: CutOff, Host: p.ID}]:
			headless.Add(p.ID)
		default:
			up.Add(p.ID)
		}
	}
	return up, headless
}

// Started returns the hosts that are cut off, and are heard for some VMs. Whoever set that must have known them to be up before.
func (s *State) Started() (hosts route.HostSet) {
	for source := range s.Sources {
		if (source.Kind == Runs || source.Kind == Owns) && source.Host <= route.MaxHost {
			hosts.Add(source.Host)
		}
	}
	return hosts
}
