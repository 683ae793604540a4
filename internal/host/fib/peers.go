package fib

import "github.com/kestrel-mobile/perch/internal/protocol/route"

// IsUp reports whether another host of the fleet is up, and at an address that a kernel's tunnel reaches.
func (t *Table) IsUp(h route.HostID) bool {
	if h == t.self || !t.up.Has(h) {
		return false
	}
	addr, present := t.fleet.addr(h)
	return present && addr.Addr().Is4() && addr.Port() == tunnelPort
}

// PeerFrom returns the first host that IsUp, going round the ids from a place that a random number gives.
func (t *Table) PeerFrom(random uint64) (route.HostID, bool) {
	ids := uint64(len(t.fleet.hosts))
	for i := range ids {
		if h := route.HostID((random%ids + i) % ids); t.IsUp(h) {
			return h, true
		}
	}
	return 0, false
}
