package intent

import (
	"cmp"
	"net/http"
	"net/netip"
	"slices"
	"unique"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// An entry is a change, with what people want to know of it and routing does
// not. Only the change itself goes to reflectors. The strings are shared with
// the tokens and the VMs, and outlive them.
type entry struct {
	route.Change
	at        instant
	by        string
	vm        string       // or the name of a prefix or a group, or of an event's pod or edge
	members   *memberNames // of a prefix that is set
	groups    *groupNames  // of the VM, or of the combination; nil if there are none
	of        *tenant      // nil if the change is no tenant's; only what never changes is read
	byTenant  bool         // by is one of the tenant's own tokens
	bulk      bool         // see emitBulkRelease
	parked    bool         // the VM is so before the change, or after it
	regrouped bool         // only the VM's groups change

	ipv6    route.IPv6    // the tenant's, just after the change
	prefix6 *netip.Prefix // the CIDR of an IPv6 prefix that is deleted

	event event        // unless this is zero, the Change has only its Seq
	host  route.HostID // that the event is about, if any
}

// An event is a change that routing does not care for. It takes a seq, so that those who watch the changes see it.
type event uint8

const (
	drained event = iota + 1
	undrained
	skipped // see skipNamedPorts and bytesPerSeq
	podSet
	edgePut
	edgeDeleted
)

var eventVerbs = [...]api.Verb{drained: api.Drain, undrained: api.Undrain, skipped: api.Skip, podSet: api.SetPod, edgePut: api.PutEdge, edgeDeleted: api.DeleteEdge}

func (s *State) emitEvent(what event, host route.HostID) { s.emitNamedEvent(what, host, "") }

func (s *State) emitNamedEvent(what event, host route.HostID, name string) {
	e := s.entryFor(route.Change{}, name)
	e.event = what
	e.host = host
	s.remember(e)
}

// emit gives a change the next seq, and adds it to the history.
func (s *State) emit(c route.Change) { s.emitVM(c, "") }

func (s *State) emitVM(c route.Change, vm string) { s.remember(s.entryFor(c, vm)) }

// emitBulkRelease emits one of the releases that follow the removal of a tenant or a host.
// One command can have more of those than the history is long, so they do not count
// towards its limit: they would end every stream of changes, even one that is up to date.
// Memory stays bounded, as each takes the place of a marker or an unconfirmed change.
func (s *State) emitBulkRelease(key route.Key) {
	e := s.entryFor(route.Change{Key: key, Effect: route.Remove}, "")
	e.bulk = true
	s.remember(e)
}

func (s *State) entryFor(c route.Change, vm string) entry {
	return entry{
		Change: c, vm: vm, of: s.tenantByID[tenantOf(c)], ipv6: s.objects.IPv6(tenantOf(c)),
		at: instantOf(s.author.at), by: s.author.Name, byTenant: s.author.Role == api.OneTenant,
	}
}

func (s *State) remember(e entry) {
	e.Seq = s.nextSeq()
	s.history.push(e)
	s.ports.noteChange(e.Change)
	if e.bulk {
		s.bulkReleases++
	}
	if s.savepoint == nil {
		s.trimHistory()
	}
}

func (s *State) trimHistory() {
	for s.history.len()-s.bulkReleases > s.historyLimit() {
		oldest := s.history.at(s.history.first)
		if oldest.bulk {
			s.bulkReleases--
		}
		s.ports.forgetChange(oldest.Change)
		s.history.pop()
	}
}

// historyLimit returns how many changes are kept, apart from bulk releases.
func (s *State) historyLimit() int {
	if s.level < level.L11 {
		return route.HistoryLimit
	}
	return route.HistoryFor(len(s.hostByName))
}

// firstOfLatest returns the seq with which the latest changes begin, up to limit of them.
func firstOfLatest(history *queue[entry], limit int) uint64 {
	return history.next - uint64(min(history.len(), limit))
}

// tenantOf returns the tenant that a change is about, or zero.
func tenantOf(c route.Change) route.TenantID {
	switch o := c.Object; {
	case o == nil:
		return c.Key.Tenant()
	case o.Kind == route.KindTenant || o.Kind == route.KindDHCP || o.Kind == route.KindIPv6:
		return route.TenantID(o.ID)
	case o.Kind == route.KindGroup || o.Kind == route.KindCombination:
		set, _ := o.GroupSet()
		return set.Tenant
	case o.Kind == route.KindPrefix:
		return route.PrefixID(o.ID).Tenant()
	}
	return 0
}

// changes returns a copy of the changes from seq first to end-1.
func changes(history *queue[entry], first, end uint64) []route.Change {
	items := make([]route.Change, 0, end-first)
	for i := first; i < end; i++ {
		items = append(items, history.at(i).Change)
	}
	return items
}

// Records looks at up to limit changes after a cursor. It returns those that a
// token may see, of one tenant if that is named, and the seq that it got to.
func (s *State) Records(viewer *Token, tenant string, cursor route.Seq, limit int) ([]api.Record, route.Seq, *api.Problem) {
	if cursor > s.Seq() {
		return nil, cursor, Refusal(http.StatusGone, api.CodeGone, "the cluster has not come as far as seq %d: read the state afresh, and watch from now on", cursor)
	} else if uint64(cursor)+1 < s.history.first {
		return nil, cursor, Refusal(http.StatusGone, api.CodeGone,
			"the changes after seq %d are no longer all kept, only those after %d: watch from now on, and then read the state afresh", cursor, s.history.first-1)
	}
	var records []api.Record
	own := s.tenants[viewer.Tenant] // and not an earlier tenant of that name
	end := min(cursor+route.Seq(limit), s.Seq())
	for seq := cursor + 1; seq <= end; seq++ {
		switch e := s.history.at(uint64(seq)); {
		case viewer.Role == api.OneTenant && (own == nil || e.of != own):
		case tenant != "" && (e.of == nil || e.of.name != tenant):
		default:
			records = append(records, e.record(viewer, s.hostWithID, s.PortMask))
		}
	}
	return records, end, nil
}

// TenantsChangedAfter calls visit with the tenant of each change after a seq. It
// reports false, and visits none, if the history no longer has all of those.
func (s *State) TenantsChangedAfter(seq route.Seq, visit func(tenant string, seq route.Seq)) bool {
	if uint64(seq)+1 < s.history.first {
		return false
	}
	for seq++; seq <= s.Seq(); seq++ {
		if e := s.history.at(uint64(seq)); e.of != nil {
			visit(e.of.name, seq)
		}
	}
	return true
}

func (e *entry) record(viewer *Token, hostWithID func(route.HostID) host, mask route.PortMask) api.Record {
	r := api.Record{Seq: uint64(e.Seq), At: e.at.time(), By: e.by, VM: e.vm}
	if viewer.Role == api.OneTenant && !e.byTenant && e.by != "" {
		r.By = "(admin)" // whose name may speak of other tenants
	}
	if e.event != 0 {
		r.Verb = eventVerbs[e.event]
		r.VM = ""
		if e.event == podSet {
			r.Pod = e.vm
		} else {
			r.Edge = e.vm
		}
		if e.host != 0 {
			r.Host = hostWithID(e.host).name
		}
		return r
	}
	if e.of == nil && e.Object != nil && e.Object.ConcernsGroupsOf() != 0 { // how hosts agree on groups is no change of the intent
		r.Verb = api.Skip
		return r
	}
	if e.of != nil {
		r.Tenant = e.of.name
	}
	if e.groups != nil {
		r.Groups, r.Untracked = e.groups.names, e.groups.untracked
	}
	if o := e.Object; o != nil {
		r.Verb = api.Verb("put_" + o.Kind.String())
		if o.Deleted() {
			r.Verb = api.Verb("delete_" + o.Kind.String())
		}
		switch o.Kind {
		case route.KindTenant:
			r.CIDR = e.of.CIDR
		case route.KindHost:
			r.Host = hostWithID(route.HostID(o.ID)).name
		case route.KindPrefix:
			r.VM, r.Name = "", e.vm
			r.CIDR = *cmp.Or(e.prefix6, new(route.PrefixIn(route.PrefixID(o.ID), o.Body).CIDR()))
		case route.KindIPv6:
			if !o.Deleted() {
				r.Verb, r.CIDR, r.CIDR6 = api.PutTenant, e.of.CIDR, e.ipv6.CIDR()
			}
		case route.KindGroup:
			r.VM, r.Name = "", e.vm
		case route.KindDHCP:
			r.DNS = dnsIn(*o)
		}
		if e.members != nil {
			r.Via, r.Standby = api.ListOf(e.members.via...), api.ListOf(e.members.standby...)
		}
		return r
	}
	r.Verb, r.Address = e.addressVerb(), e.of.Addr(e.Key)
	r.Address6 = e.ipv6.Addr(r.Address)
	if e.Port != 0 {
		r.Port = mask.Flip(e.Port).Name()
		r.MAC = mask.GuestMAC(e.Port, e.MAC).String()
	}
	if e.From != 0 {
		r.From = hostWithID(e.From).name
	}
	if e.To != 0 {
		r.Host = hostWithID(e.To).name
	}
	return r
}

// addressVerb names a change of an address.
func (e *entry) addressVerb() api.Verb {
	switch {
	case e.regrouped:
		return api.SetGroups
	case e.To != 0 && (e.From != 0 || e.parked):
		return api.Move
	case e.To != 0:
		return api.Start
	case e.From != 0 && e.parked:
		return api.Park
	case e.From != 0 || e.parked:
		return api.Stop
	}
	return api.Release
}

// A Past is a tenant's share of the history, as it was when it was taken.
// Searching it takes about a millisecond, for which writes need not wait.
type Past struct {
	tenant  *tenant
	history queue[entry]
	hosts   []host
	mask    route.PortMask
	ipv6    route.IPv6
}

// Past returns the past of the tenant that has a name now.
func (s *State) Past(tenant string) (Past, *api.Problem) {
	t, problem := s.tenantNamed(tenant)
	if problem != nil {
		return Past{}, problem
	}
	return Past{t, s.history.view(), s.hosts, s.PortMask, s.objects.IPv6(t.ID)}, nil
}

// Of returns up to limit of the latest changes of an address.
func (p Past) Of(viewer *Token, addr netip.Addr, limit int) (api.History, *api.Problem) {
	h := api.History{Tenant: p.tenant.name, Address: addr, Records: []api.Record{}}
	key, inside := p.tenant.Key(p.ipv6.VM(addr))
	if !inside {
		return h, Refusal(http.StatusUnprocessableEntity, api.CodeAddressUnfit, "tenant %s has no address %s: give one in %s", p.tenant.name, addr, addressesOfVMs(p.tenant, p.ipv6, addr))
	}
	hostWithID := func(id route.HostID) host {
		return p.hosts[slices.IndexFunc(p.hosts, func(h host) bool { return h.ID == id })]
	}
	seq := p.history.next - 1
	for ; seq >= p.history.first && seq > uint64(p.tenant.Seq); seq-- {
		if e := p.history.at(seq); e.Key == key {
			if len(h.Records) == limit {
				break
			}
			h.Records = append(h.Records, e.record(viewer, hostWithID, p.mask))
		}
	}
	if seq > uint64(p.tenant.Seq) {
		h.After = seq
	}
	slices.Reverse(h.Records)
	return h, nil
}

// A historyCoder codes the entries of one snapshot. It spells a tenant out only
// in the first entry about it, as the state may no longer have it.
type historyCoder struct {
	*coder
	live  map[route.TenantID]*tenant // when reading
	seen  map[route.TenantID]*tenant
	names nameCoder
}

func (c *historyCoder) entry(e *entry) {
	c.change(&e.Change)
	number(c.coder, &e.at)
	text(c.coder, &e.by)
	text(c.coder, &e.vm)
	c.bool(&e.byTenant)
	c.bool(&e.bulk)
	if c.since(level.L11, e.event != 0) {
		number(c.coder, &e.event)
		number(c.coder, &e.host)
		c.require(int(e.event) < len(eventVerbs))
	}
	if c.since(level.L11, e.parked || e.regrouped || e.groups != nil) {
		c.bool(&e.parked)
		c.bool(&e.regrouped)
		optional(c.coder, &e.groups, (*coder).groupNames)
	}
	if o := e.Object; o != nil && o.Kind == route.KindPrefix && !o.Deleted() {
		c.names.members(c.coder, &e.members)
	} else if o != nil && o.Kind == route.KindPrefix {
		c.cidr6(&e.prefix6)
	}
	c.ipv6(&e.ipv6)

	id := tenantOf(e.Change)
	if id != 0 && c.seen[id] == nil {
		var t namedTenant
		if !c.reading {
			t = namedTenant{e.of.name, e.of.Tenant}
		}
		c.namedTenant(&t)
		c.require(t.CIDR.Addr().Is4())
		c.seen[id] = cmp.Or(c.live[id], &tenant{name: t.name, Tenant: t.Tenant})
	}
	if c.reading {
		c.require(id != 0 || e.event != 0 || e.Object != nil)
		e.of, e.by = c.seen[id], unique.Make(e.by).Value()
	}
}
