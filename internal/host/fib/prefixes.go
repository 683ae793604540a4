package fib

import (
	"cmp"
	"iter"
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/probe"
)

// This file decides which VM gets a packet for an address outside its tenant's CIDR, and which VMs may send from one.
//
// A data plane that keeps a copy must work out a prefix's answers again when Changes has the prefix
// in Objects, or one of its VMs in Keys, or Hosts, Prefixes or All; and when one of its VMs comes to this host or leaves it.

// Prefixes yields a tenant's prefixes.
func (t *Table) Prefixes(id route.TenantID) iter.Seq[route.Prefix] {
	return func(yield func(route.Prefix) bool) {
		for _, ids := range route.PrefixIDsOfTenant(id) {
			for p := range t.prefixes.between(ids[0], ids[1]) {
				if !yield(p) {
					return
				}
			}
		}
	}
}

// Prefix returns the prefix that a tenant has for a masked CIDR.
func (t *Table) Prefix(id route.TenantID, cidr netip.Prefix) (route.Prefix, bool) {
	return t.prefixes.at(id, cidr)
}

// putPrefix notes the earlier version of an IPv6 prefix as changed too, since only that says which CIDR its id had.
func (t *Table) putPrefix(o route.Object) {
	if id := route.PrefixID(o.ID); id.Is6() {
		for earlier := range t.prefixes.between(id, id) {
			t.changes.object(earlier.Object())
		}
	}
	t.ForgetHosted()
	t.prefixes.put(o)
	t.latestPrefixes.note(o)
	t.changes.object(o)
}

// Match returns the prefix that counts for an address: the longest that holds it,
// even if that has no VM left. None counts inside the tenant's CIDRs.
func (t *Table) Match(id route.TenantID, addr netip.Addr) (route.Prefix, bool) {
	if tenant, known := t.tenants[id]; !known || !route.MayMatchPrefix(tenant, t.IPv6(id), addr) {
		return route.Prefix{}, false
	}
	return t.prefixes.longestMatch(id, addr)
}

// A Choice names the VMs that get the packets of one slot of a prefix. Such a packet is then
// treated as if it were for that VM's own address. Zero means that it is dropped.
type Choice struct {
	Sent     route.Key // for packets that begin at this host
	Received route.Key // for packets from other hosts
}

// Choose returns where the packets of a slot go now. It passes over each VM whose own address
// cannot be reached: one that is parked, is not yet announced, or is on a host that is down.
func (t *Table) Choose(r Routing, slot route.Slot) Choice {
	return Choice{
		Sent:     t.chooseForSent(r.Own, slot, t.given.forAll),
		Received: cmp.Or(t.chooseByHearsay(r.Heard, slot), t.chooseForReceived(r.Own, slot)),
	}
}

func (t *Table) chooseForSent(p route.Prefix, slot route.Slot, withGiven bool) route.Key {
	return p.Choose(slot, func(k route.Key) bool { return t.reaches(k, withGiven) })
}

// chooseForReceived takes the sender to have meant a VM of this host, or one that has just left it. The sender
// may know better who is alive: this host may be headless, or its kernel may be running without the agent.
func (t *Table) chooseForReceived(p route.Prefix, slot route.Slot) route.Key {
	meant := p.Choose(slot, func(k route.Key) bool {
		_, here := t.resident(k, true)
		return (here || t.departures[k] > 0) && t.reaches(k, true) && !t.awaitsPort(k)
	})
	if meant != 0 {
		return meant
	}
	return t.chooseForSent(p, slot, true)
}

// reaches reports whether a packet for a prefix's VM would be delivered here or forwarded.
func (t *Table) reaches(k route.Key, withGiven bool) bool {
	if vm, here := t.resident(k, withGiven); here {
		return vm.existedAt(t.cursor)
	}
	tenant, known := t.tenants[k.Tenant()]
	return known && t.forwardTo(tenant, k, withGiven).Result == probe.Forwarded
}

// existedAt reports whether a VM of this host is the one that the prefixes at a cursor mean by its address.
// A host learns of its own VMs ahead of its cursor, and a new VM must not get the flows of a member that had
// the address before. The seq of its start tells such a VM from a member that has moved here.
func (vm resident) existedAt(cursor route.Seq) bool {
	return vm.placed <= cursor || cmp.Or(vm.started, route.Seq(vm.port)) <= cursor
}

// Serves reports whether a VM of this host is a member or a standby of a prefix.
// It may then send from the addresses for which Match returns that prefix.
func (t *Table) Serves(p route.Prefix, k route.Key) bool {
	vm, here := t.resident(k, t.given.forAll)
	return here && vm.existedAt(t.cursor) && p.Has(k)
}

// MaySend reports whether a VM of this host may use a source address: its own, or one of its prefixes'.
func (t *Table) MaySend(k route.Key, source netip.Addr) bool {
	if p, ok := t.Match(k.Tenant(), source); ok {
		return t.Serves(p, k)
	}
	tenant, known := t.Tenant(k.Tenant())
	return known && tenant.Addr(k) == t.IPv6(tenant.ID).VM(source)
}

// IPv6 returns a tenant's /64, which may be zero.
func (t *Table) IPv6(id route.TenantID) route.IPv6 { return t.objects.IPv6(id) }

// DHCP returns a tenant's settings, which may be empty.
func (t *Table) DHCP(id route.TenantID) route.DHCP {
	o, _ := t.objects.Get(route.KindDHCP, uint64(id))
	settings, _ := o.DHCP()
	return settings
}

// departureTicks outlasts the 3 s in which every connected host learns of a move, at a tick every 500 ms.
const departureTicks = 8

// noteDeparture is for a VM that has moved away. Its flows that still arrive are
// relayed to it, and not given to another VM of the same prefix on this host.
func (t *Table) noteDeparture(k route.Key) {
	for range t.Prefixes(k.Tenant()) {
		if t.departures == nil {
			t.departures = map[route.Key]int{}
		}
		t.departures[k] = departureTicks
		t.changes.key(k)
		return
	}
}

// Tick is called once in each keepalive interval.
func (t *Table) Tick() {
	t.hosted.tick()
	t.brought.tick()
	for k := range t.departures {
		t.departures[k]--
		if t.departures[k] == 0 {
			delete(t.departures, k)
			t.changes.key(k)
		}
	}
}
