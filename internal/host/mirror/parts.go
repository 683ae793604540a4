package mirror

import (
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// One tenant can have very many markers and vacant addresses, and every other change waits for
// a plan. So a table that no packet reaches is filled, and emptied, a part at a time.
// A tenant is opened, and its ports wired, only once its table is whole.

// part is how many of one tenant's exceptions and vacancies a plan sees to, if no packet reaches them.
const part = 4096

// reached reports whether any packet may find its way to a tenant's table.
func (p *plan) reached(t *tenant) bool {
	for w := range p.wirings {
		if w.Tenant == t.ID {
			return true
		}
	}
	return t.listed
}

// compareSoon is compareException, but leaves the address to fill if its table is being compared in whole.
func (p *plan) compareSoon(k route.Key) {
	if t := p.tenants[k.Tenant()]; t != nil && t.filling && p.whole[t.ID] {
		t.dueKeys = append(t.dueKeys, k)
	} else {
		p.compareException(k)
	}
}

// fill does what is due for a tenant, or a part of it, and opens the tenant if that was all.
func (p *plan) fill(t *tenant) {
	for end := p.count + part; len(t.dueSpans)+len(t.dueKeys) > 0; {
		switch {
		case t.filling && p.count >= end:
			p.unfinished = true
			return
		case len(t.dueSpans) > 0:
			p.compareSpan(t, t.dueSpans[0])
			t.dueSpans = t.dueSpans[1:]
		default:
			p.compareException(t.dueKeys[0])
			t.dueKeys = t.dueKeys[1:]
		}
	}
	t.filling, t.dueSpans, t.dueKeys = false, nil, nil
	p.open(t)
}

// empty deletes a part of what a closed tenant has left.
func (p *plan) empty(t *tenant) {
	end := p.count + part
	for s, c := range t.vacant.covers {
		if p.count >= end {
			break
		}
		for _, n := range c.without(cover{}) {
			p.add(emptyTables, Step{Op: DeleteRoute, Route: s.prefix(n).route(t.ID, netip.Addr{})})
			t.vacant.routes--
		}
		delete(t.vacant.covers, s)
	}
	for n := range t.routes {
		if p.count >= end {
			break
		}
		p.add(emptyTables, Step{Op: DeleteRoute, Route: n.route(t.ID, netip.Addr{})})
		delete(t.routes, n)
	}
	if len(t.routes)+t.vacant.routes > 0 {
		p.unfinished = true
	} else {
		delete(p.emptying, t.ID)
	}
}
