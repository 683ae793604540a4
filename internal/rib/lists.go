package rib

import (
	"cmp"
	"slices"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// A list is what one host was given.
type list struct {
	block   route.Share
	vms     map[route.Key]placed
	changed route.Seq   // vms has been the same since this seq
	marked  route.Seq   // since this seq no marker has been set in its block, and no address has come home
	unwired []route.Seq // the VMs that have no port, in order, as the host last said

	// recent has every change to vms after the seq recentAfter, if it has any.
	recent      []wire.Assignment
	recentAfter route.Seq
}

// mostRecent covers what can come between a host's Open and its greeting.
const mostRecent = 4

func (l *list) note(c route.Change, action wire.Action) {
	switch len(l.recent) {
	case 0:
		l.recentAfter = l.changed
	case mostRecent:
		l.recentAfter, l.recent = l.recent[0].Seq, slices.Delete(l.recent, 0, 1)
	}
	l.changed, l.recent = c.Seq, append(l.recent, wire.Assignment{Key: c.Key, Seq: c.Seq, Action: action, Port: c.Port})
}

// placed is what a list says of one VM.
type placed struct {
	seq  route.Seq
	port route.Port
}

func (r *RIB) list(h route.HostID) *list {
	l := r.lists[h]
	if l == nil {
		l = &list{vms: map[route.Key]placed{}, changed: r.oldest, marked: r.oldest}
		r.lists[h] = l
	}
	return l
}

func (r *RIB) register(h route.Host) {
	if block := r.list(h.ID).block; r.owners[block] == h.ID {
		delete(r.owners, block)
	}
	if !h.Addr.IsValid() {
		r.registered.Remove(h.ID)
		delete(r.lists, h.ID)
		return
	}
	r.registered.Add(h.ID)
	if r.list(h.ID).block = h.Block; h.Block != route.NoShare {
		r.owners[h.Block] = h.ID
	}
}

// Registered reports whether the intent has a host.
func (r *RIB) Registered(h route.HostID) bool { return r.registered.Has(h) }

// Home returns the host whose block holds an address, or zero.
func (r *RIB) Home(k route.Key) route.HostID {
	t, ok := r.cidrs[k.Tenant()]
	if !ok {
		return 0
	}
	return r.owners[t.Share(k)]
}

// Greeting returns the first Assign for a host whose list of VMs goes as far as
// has. It leaves out a list that the host knows already. One that is a moment
// behind gets the changes, since a whole list does not say when a VM went, or
// that it has moved and must be served until its new host has it.
func (r *RIB) Greeting(h route.HostID, has route.Seq) *wire.Assign {
	l := r.list(h)
	m := &wire.Assign{Through: r.Intent(), Greeting: true, Block: l.block, Whole: has < l.changed}
	if m.Whole && len(l.recent) > 0 && has >= max(l.recentAfter, 1) {
		m.Whole, m.VMs = false, slices.DeleteFunc(slices.Clone(l.recent), func(a wire.Assignment) bool { return a.Seq <= has })
	} else if m.Whole {
		for k, vm := range l.vms {
			m.VMs = append(m.VMs, wire.Assignment{Key: k, Seq: vm.seq, Action: wire.Run, Port: vm.port})
		}
		slices.SortFunc(m.VMs, func(a, b wire.Assignment) int { return cmp.Compare(a.Seq, b.Seq) })
	}
	return m
}

// noteMark is for the changes that end an exception, and leave the address to its
// block's host. Should that one miss them, it relays packets to where the VM was.
func (r *RIB) noteMark(c route.Change) {
	if c.Effect == route.SetMarker || c.Effect == route.Remove && c.To != 0 {
		r.list(r.Home(c.Key)).marked = c.Seq
	}
}

// Marked returns a seq since which no exception has ended in a host's block.
func (r *RIB) Marked(h route.HostID) route.Seq { return r.list(h).marked }
