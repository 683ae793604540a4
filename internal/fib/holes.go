package fib

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// holes are addresses whose blocks must not be sent their packets: the VMs have
// stopped, and the blocks' hosts may not know.
//
// One reflector's word opens a hole, and one reflector's word closes it for good.
// So it does not matter which sessions there are, or how stale some of them are.
type holes struct {
	checked route.Seq          // a hole up to here that is not open never will be; never goes down
	after   route.Seq          // the highest After of any list
	open    []route.Placement  // by seq
	closed  map[route.Seq]bool // those beyond checked, which stands still while the table is blind
	hosts   map[route.Key]route.HostID
}

// TakeHoles takes a reflector's list, which lacks none up to checked, the hosts
// that it calls up, and any holes that it names beside the list.
func (t *Table) TakeHoles(list wire.Holes, checked route.Seq, up route.HostSet, spilled ...route.Placement) {
	s := &t.holes
	before := len(s.open)
	s.open = slices.DeleteFunc(s.open, func(p route.Placement) bool {
		closes := list.Closes(p, checked, up)
		if closes && p.Seq > s.checked {
			s.rememberClosed(p.Seq)
		}
		return closes
	})
	kept := len(s.open)
	for _, p := range slices.Concat(spilled, list.Addresses) {
		if i, known := slices.BinarySearchFunc(s.open, p, bySeq); !known && p.Seq > s.checked && !s.closed[p.Seq] {
			s.open = slices.Insert(s.open, i, p)
		}
	}
	s.after = max(s.after, list.After)
	if list.After <= s.checked {
		s.checked = max(s.checked, checked)
		maps.DeleteFunc(s.closed, func(seq route.Seq, _ bool) bool { return seq <= s.checked })
	}
	if before == kept && kept == len(s.open) {
		return
	}

	old := s.hosts
	s.hosts = make(map[route.Key]route.HostID, len(s.open))
	for _, p := range s.open {
		if s.hosts[p.Key] = p.Host; old[p.Key] != p.Host {
			t.changes.key(p.Key)
		}
	}
	for k := range old {
		if s.hosts[k] == 0 {
			t.changes.key(k)
		}
	}
}

func (s *holes) rememberClosed(seq route.Seq) {
	if s.closed == nil {
		s.closed = map[route.Seq]bool{}
	}
	s.closed[seq] = true
}

// Horizon returns the seq up to which some reflector cannot name every hole.
func (t *Table) Horizon() route.Seq { return t.holes.after }

// Checked returns the seq up to which the table needs to be told of no hole.
func (t *Table) Checked() route.Seq { return t.holes.checked }

// Blind reports whether the table has missed changes that are older than some
// reflector's history, and so may lack holes that nobody can name.
func (t *Table) Blind() bool { return t.holes.checked < t.holes.after }

// Unblind notes that no host which is up has such a hole.
func (t *Table) Unblind() { t.holes.checked = max(t.holes.checked, t.holes.after) }

func bySeq(a, b route.Placement) int { return cmp.Compare(a.Seq, b.Seq) }
