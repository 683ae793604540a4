package mirror

import (
	"cmp"
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// compareAll sees to every route of a tenant that the kernel has.
// Exceptions that only the table has are left to the caller.
func (p *plan) compareAll(t *tenant) {
	for n := range t.routes {
		k, inside := t.Key(netip.AddrFrom4(n.addr))
		switch {
		case n.layer == Vacancy: // a garbled one, which must not be deleted if it is replaced
			s, _ := spanOf(netip.AddrFrom4(n.addr))
			p.compareSpan(t, s)
			p.remove(t, n)
		case inside && n == t.exception(k):
			p.compareSoon(k)
		default:
			p.remove(t, n)
		}
	}
}

func (p *plan) compareException(k route.Key) {
	t := p.tenants[k.Tenant()]
	if t == nil {
		return
	}
	r, hides := p.table.Exception(t.Tenant, k)
	if seq, ok := p.inherited[k]; ok && r.State == route.Owed && r.Seq == seq && !neighbour(p.neighbours, r.Host).CutOff {
		r.State = route.Announced
	} else if ok {
		delete(p.inherited, k)
	}
	switch {
	case !hides:
		p.remove(t, t.exception(k))
	case r.State == route.Vacant && p.table.IsVacant(k): // the layer beneath has it
		p.remove(t, t.exception(k))
	case r.State == route.Announced:
		p.set(t, t.exception(k), p.via(r.Host))
	default:
		p.noteArrival(t, k)
		p.set(t, t.exception(k), netip.Addr{})
	}
}

// inherit finds the owed routes whose packets the kernel sends to that very host
// already. To keep them uncovers nothing, and to drop them would cut traffic
// that flowed all the while that the agent was away. The shares are those that the kernel had.
// compareException keeps none for a host that is cut off, which may still run an earlier VM at that address.
func (p *plan) inherit(shares map[route.Share]netip.Addr) {
	p.trustUntil = p.now + Trust
	for k := range p.table.Mentions() {
		t := p.tenants[k.Tenant()]
		if t == nil {
			continue
		}
		if r, _ := p.table.Exception(t.Tenant, k); r.State == route.Owed {
			if via := t.sendsTo(k, shares); via.IsValid() && via == p.via(r.Host) {
				p.inherited[k] = r.Seq
			}
		}
	}
}

// sendsTo returns the host to which a kernel with these shares sends an address's packets, if any.
func (t *tenant) sendsTo(k route.Key, shares map[route.Share]netip.Addr) netip.Addr {
	via, hidden := t.routes[t.exception(k)]
	if block, ok := t.block(t.Share(k)); ok && !hidden && !t.vacant.drops(t.Addr(k)) {
		return cmp.Or(t.routes[block], shares[t.layout.Share(t.Addr(k))])
	}
	return via
}

// disinherit has those that are still owed drop, as they do in the table.
func (p *plan) disinherit() {
	for k := range p.inherited {
		delete(p.inherited, k)
		p.compareException(k)
	}
}

func (p *plan) set(t *tenant, n name, via netip.Addr) {
	if had, ok := t.routes[n]; !ok || had != via {
		t.routes[n] = via
		p.add(setStage[n.layer], Step{Op: SetRoute, Route: n.route(t.ID, via)})
	}
}

func (p *plan) remove(t *tenant, n name) {
	if _, ok := t.routes[n]; ok {
		delete(t.routes, n)
		p.add(deleteStage[n.layer], Step{Op: DeleteRoute, Route: n.route(t.ID, netip.Addr{})})
	}
}

func (t *tenant) exception(k route.Key) name { return nameOf(Exception, t.Addr(k), 32) }

// block returns the name of a share's Block route, if the tenant has that share.
func (t *tenant) block(share route.Share) (name, bool) {
	size := t.BlockSize()
	if size == 0 || share == route.NoShare || share > 1<<t.ShareBits {
		return name{}, false
	}
	return nameOf(Block, t.Addr(route.KeyOf(t.ID, uint32(share-1)*size)), t.CIDR.Bits()+int(t.ShareBits)), true
}
