package fib

import (
	"iter"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A fleet is every host's address and block, in arrays with no pointers.
type fleet struct {
	hosts  []member       // by id
	owners []route.HostID // by share
	byAddr []route.HostID // sorted by address when first needed; nil after a change
	size   int
	blocks int

	joined     []route.Seq // by id
	lastJoined route.Seq
}

type member struct {
	ip      [16]byte
	port    uint16
	present bool
	block   route.Share
}

func (m member) addr() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(m.ip).Unmap(), m.port)
}

// newFleet returns an empty fleet with room for about so many hosts.
func newFleet(size int) fleet {
	return fleet{hosts: make([]member, 0, size+1), owners: make([]route.HostID, 0, size+1), joined: make([]route.Seq, 0, size+1)}
}

func (f *fleet) put(h route.Host) {
	f.hosts, f.owners, f.byAddr = reach(f.hosts, int(h.ID)), reach(f.owners, int(h.Block)), nil
	if old := f.hosts[h.ID]; old.present {
		f.size--
		f.own(old.block, 0)
	}
	f.hosts[h.ID] = member{h.Addr.Addr().As16(), h.Addr.Port(), h.Addr.IsValid(), h.Block}
	if h.Addr.IsValid() {
		f.size++
		f.own(h.Block, h.ID)
		f.joined = reach(f.joined, int(h.ID))
		f.joined[h.ID], f.lastJoined = h.Seq, max(f.lastJoined, h.Seq)
	}
}

func (f *fleet) own(share route.Share, h route.HostID) {
	if share == route.NoShare {
		return
	}
	if f.owners[share] != 0 {
		f.blocks--
	}
	if f.owners[share] = h; h != 0 {
		f.blocks++
	}
}

// reach returns s, made long enough to have the index i.
func reach[T any](s []T, i int) []T { return append(s, make([]T, max(0, i+1-len(s)))...) }

func (f *fleet) addr(h route.HostID) (netip.AddrPort, bool) {
	if int(h) >= len(f.hosts) || !f.hosts[h].present {
		return netip.AddrPort{}, false
	}
	return f.hosts[h].addr(), true
}

// owner returns the host whose block a share is, or zero.
func (f *fleet) owner(share route.Share) route.HostID {
	if int(share) >= len(f.owners) {
		return 0
	}
	return f.owners[share]
}

// at returns the host that has an address.
func (f *fleet) at(addr netip.AddrPort) (route.HostID, bool) {
	compare := func(h route.HostID, addr netip.AddrPort) int { return f.hosts[h].addr().Compare(addr) }
	if f.byAddr == nil {
		f.byAddr = make([]route.HostID, 0, f.size)
		for h := range f.all() {
			f.byAddr = append(f.byAddr, h.ID)
		}
		slices.SortFunc(f.byAddr, func(a, b route.HostID) int { return compare(a, f.hosts[b].addr()) })
	}
	i, ok := slices.BinarySearchFunc(f.byAddr, addr, compare)
	if !ok {
		return 0, false
	}
	return f.byAddr[i], true
}

func (f *fleet) all() iter.Seq[route.Host] {
	return func(yield func(route.Host) bool) {
		for id, m := range f.hosts {
			if m.present && !yield(route.Host{ID: route.HostID(id), Addr: m.addr(), Block: m.block}) {
				return
			}
		}
	}
}
