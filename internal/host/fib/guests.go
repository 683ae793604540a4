package fib

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A guest is a host that joined after this one lost its reflectors, and that another host has
// introduced. Its packets are taken, and no route leads to it. That gives a hostile
// host nothing new: it could as well pass a stranger's packets on as its own.

// mostGuests bounds the memory that introductions can take.
const mostGuests = 4096

// JoinedAfter returns the hosts of the fleet that a table at some cursor lacks, up to as many as it would take.
func (t *Table) JoinedAfter(cursor route.Seq) (hosts []route.Host) {
	if cursor >= t.fleet.lastJoined {
		return nil
	}
	for id, seq := range t.fleet.joined {
		if addr, present := t.fleet.addr(route.HostID(id)); present && seq > cursor && len(hosts) < mostGuests {
			hosts = append(hosts, route.Host{ID: route.HostID(id), Seq: seq, Addr: addr})
		}
	}
	return hosts
}

// NewTo reports whether a table at some cursor lacks this table's own host.
func (t *Table) NewTo(cursor route.Seq) bool {
	return int(t.self) < len(t.fleet.joined) && t.fleet.joined[t.self] > cursor
}

// Welcome takes hosts as guests. None can take the id of a host in the table. One that has the address
// of such a host has joined afresh there. Its packets go on counting as the old one's: see heardUp.
func (t *Table) Welcome(hosts []route.Host) {
	for _, h := range hosts {
		_, hasID := t.fleet.addr(h.ID)
		if hasID || !h.Addr.IsValid() || h.Seq <= t.cursor || t.guests[h.Addr] == h.ID || len(t.guests) >= mostGuests {
			continue
		}
		if t.guests == nil {
			t.guests = map[netip.AddrPort]route.HostID{}
		}
		t.dismiss(h.ID)
		t.guests[h.Addr] = h.ID
		t.changes.hosts()
	}
}

// DismissGuests is for a table that has caught up, and so has every host that there is.
func (t *Table) DismissGuests() {
	if t.guests != nil {
		t.guests = nil
		t.changes.hosts()
	}
}

func (t *Table) dismiss(h route.HostID) {
	maps.DeleteFunc(t.guests, func(_ netip.AddrPort, guest route.HostID) bool { return guest == h })
}

// withGuests adds the guests to a list by id. A kernel knows a host by its IP alone, so each may be there once.
// One that is not known to have been up is left out: its machine may still send for the stopped VMs of a host that was removed there.
func (t *Table) withGuests(all []Neighbour) []Neighbour {
	if len(t.guests) == 0 {
		return all
	}
	taken := map[netip.Addr]bool{}
	for h := range t.fleet.all() {
		taken[h.Addr.Addr()] = true
	}
	for _, addr := range slices.SortedFunc(maps.Keys(t.guests), netip.AddrPort.Compare) {
		if ip, id := addr.Addr(), t.guests[addr]; ip.Is4() && !taken[ip] && t.hasStarted(id) {
			taken[ip] = true
			all = reach(all, int(id))
			all[id].Addr = ip
		}
	}
	return all
}
