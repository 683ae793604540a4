package fib

import (
	"iter"
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// mostChanges bounds Changes.Keys and Changes.Objects while nobody takes them.
const mostChanges = 1 << 15

// Changes says where a table may differ from when it was last asked. It leaves
// out tenants and the host's own VMs, which are few enough to look at each time.
type Changes struct {
	All   bool
	Hosts bool        // their addresses or blocks, or which are up
	Keys  []route.Key // with repeats; not kept up once All is set
	// Objects has the changes to objects other than tenants and hosts, oldest first. It too is not kept up once All is set.
	Objects []route.Object
	// Prefixes says that any Routing may have changed, beside those of Objects.
	Prefixes bool
	// PrefixesOf says the same of only some tenants' prefixes.
	PrefixesOf map[route.TenantID]bool
	// GroupsOf has the tenants whose security groups may have changed, beside those of Objects.
	GroupsOf []route.TenantID
}

// TakeChanges returns what has changed since the last call. A table that is
// never asked keeps no account.
func (t *Table) TakeChanges() Changes {
	if t.changes == nil {
		t.changes = &Changes{All: true}
	}
	c := *t.changes
	*t.changes = Changes{}
	return c
}

func (c *Changes) key(k route.Key) {
	if c != nil && !c.All {
		c.Keys = append(c.Keys, k)
		c.All = len(c.Keys) > mostChanges
	}
}

func (c *Changes) object(o route.Object) {
	if c != nil && !c.All {
		c.Objects = append(c.Objects, o)
		c.All = len(c.Objects) > mostChanges
	}
}

func (c *Changes) allPrefixes() {
	if c != nil {
		c.Prefixes = true
	}
}

func (c *Changes) prefixesOf(id route.TenantID) {
	if c == nil {
		return
	}
	if c.PrefixesOf == nil {
		c.PrefixesOf = map[route.TenantID]bool{}
	}
	c.PrefixesOf[id] = true
}

func (c *Changes) groupsOf(id route.TenantID) {
	if c != nil {
		c.GroupsOf = append(c.GroupsOf, id)
	}
}

func (c *Changes) hosts() {
	if c != nil {
		c.Hosts = true
	}
}

func (c *Changes) all() {
	if c != nil {
		c.All = true
	}
}

// Neighbour is another host, as this one sees it.
type Neighbour struct {
	Addr   netip.Addr
	Block  route.Share
	Up     bool // or headless
	CutOff bool // it is headless, down or absent, and so may not know which VMs are still its own
	// Unstarted is set while it is cut off, and not known ever to have been up: see Table.hasStarted.
	Unstarted bool
}

// Neighbours returns the hosts by id. Of this one there is only the block, and
// so it is with one that a kernel's tunnel cannot reach: see inKernelsReach.
func (t *Table) Neighbours() []Neighbour {
	all := make([]Neighbour, len(t.fleet.hosts))
	for h := range t.fleet.all() {
		if t.fleet.owner(h.Block) != h.ID {
			h.Block = route.NoShare
		}
		if all[h.ID].Block = h.Block; h.ID != t.self && t.inKernelsReach(h.Addr) {
			all[h.ID].Addr, all[h.ID].Up = h.Addr.Addr(), t.reachable(h.ID)
			all[h.ID].CutOff = (!t.up.Has(h.ID) || t.absent.Has(h.ID)) && !t.heardUp(h)
			all[h.ID].Unstarted = all[h.ID].CutOff && !t.hasStarted(h.ID)
		}
	}
	return t.withGuests(all)
}

// tunnelPort is the only port to which a kernel's tunnel sends.
const tunnelPort = 4790

// inKernelsReach is false for IPv6, and for another port at the IP of a host that has the tunnel's.
// A kernel knows a host by its IP alone, and must not take the one for the other.
func (t *Table) inKernelsReach(addr netip.AddrPort) bool {
	if !addr.Addr().Is4() || addr.Port() == tunnelPort {
		return addr.Addr().Is4()
	}
	_, taken := t.fleet.at(netip.AddrPortFrom(addr.Addr(), tunnelPort))
	return !taken
}

// Tenant returns the tenant that has an id.
func (t *Table) Tenant(id route.TenantID) (route.Tenant, bool) {
	return t.tenant(id, t.given.forAll)
}

// Ports yields the VMs that get their packets here, leavers too. It yields no port twice: a start may
// name the port of a VM that has stopped before this host has let go of that one, and the later VM has it.
func (t *Table) Ports() iter.Seq2[route.Key, route.Port] {
	return func(yield func(route.Key, route.Port) bool) {
		var lastPlaced map[route.Port]route.Seq
		if len(t.leavers)+len(t.given.vms) > 0 { // the host's own list has each port once
			lastPlaced = map[route.Port]route.Seq{}
			for _, vm := range t.residents {
				lastPlaced[vm.port] = max(lastPlaced[vm.port], vm.placed)
			}
		}
		for k, vm := range t.residents {
			if vm.placed >= lastPlaced[vm.port] && !yield(k, vm.port) {
				return
			}
		}
	}
}

// residents yields the host's own VMs, its leavers, and the VMs that it was given while it was headless.
func (t *Table) residents(yield func(route.Key, resident) bool) {
	for k, vm := range t.vms {
		if !t.given.hides(k, vm) && !yield(k, vm) {
			return
		}
	}
	for k, l := range t.leavers {
		if !t.given.hides(k, l.resident) && !yield(k, l.resident) {
			return
		}
	}
	for k, vm := range t.given.vms {
		if !yield(k, vm) {
			return
		}
	}
}

// Exception returns the route that hides an address's block, if one does. For a
// VM of this host, that is a marker.
func (t *Table) Exception(tenant route.Tenant, k route.Key) (route.Route, bool) {
	r := t.lookup(tenant, k)
	if _, here := t.local(k); here {
		return route.Route{Key: k, State: route.Marker}, true
	}
	return r, r.Seq != 0 || r.State == route.Marker || r.State == route.Vacant
}

// MovingFrom returns the host that the feed still has for a VM of this host. It is zero once the cursor has passed the move.
func (t *Table) MovingFrom(tenant route.Tenant, k route.Key) route.HostID {
	if t.vms[k].placed <= t.cursor {
		return 0
	}
	switch r, found := t.routes.Get(k); {
	case !found:
		return t.fleet.owner(tenant.Share(k))
	case r.State == route.Announced:
		return r.Host
	}
	return 0
}

// Senders returns the host whose block has an address, and the one that runs its VM. Zero is none.
// A host that has yet to announce the VM does not count: it may still run an earlier one at that address.
func (t *Table) Senders(tenant route.Tenant, k route.Key) (owner, at route.HostID) {
	owner = t.fleet.owner(tenant.Share(k))
	switch r := t.lookup(tenant, k); r.State {
	case route.Vacant:
		at = owner // which has confirmed the stop, and needs no watching
	case route.Announced:
		at = r.Host
	}
	return owner, at
}

// IsVacant reports whether an address is vacant at the cursor, and has no newer route.
func (t *Table) IsVacant(k route.Key) bool { return t.ahead[k].Seq == 0 && t.routes.Vacancies().Has(k) }

// VacantSpans returns the first address of each of a tenant's spans in which any may be vacant.
func (t *Table) VacantSpans(id route.TenantID) map[route.Key]bool {
	return t.routes.Vacancies().Spans(id)
}

// VacantSpan says which addresses of a span are vacant, as IsVacant does.
func (t *Table) VacantSpan(first route.Key) [route.SpanSize]bool {
	vacant := t.routes.Vacancies().Span(first)
	for i := 0; i < len(vacant) && len(t.ahead) > 0; i++ {
		vacant[i] = vacant[i] && t.ahead[first+route.Key(i)].Seq == 0
	}
	return vacant
}

// Mentions yields every address that may have an Exception, other than for a
// VM of this host or for being Vacant, with each host that its answer depends on.
func (t *Table) Mentions() iter.Seq2[route.Key, route.HostID] {
	return func(yield func(route.Key, route.HostID) bool) {
		for r := range t.routes.All() {
			if !yield(r.Key, r.Host) {
				return
			}
		}
		for k, r := range t.ahead {
			if !yield(k, r.Host) {
				return
			}
		}
		for k, r := range t.previous {
			if !yield(k, r.Host) {
				return
			}
		}
	}
}
