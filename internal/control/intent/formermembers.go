package intent

import (
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file keeps which VMs have left a prefix while their hosts were absent. Such a host's
// copy of the prefix still has the VM, and lets it send from those addresses. So the VM can be put back.

// A formerMember lasts until its host is no longer absent, or its VM stops.
type formerMember struct {
	membership
	host  route.HostID
	vmSeq route.Seq // If the VM has another, it has been moved or parked since.
}

// noteFormerMembers is for a put that replaces a version of a prefix.
func (s *State) noteFormerMembers(t *tenant, old, next *prefix) {
	if s.level < level.L12 || old == nil || len(s.absence.Hosts) == 0 {
		return
	}
	for _, name := range old.all() {
		v, _ := s.findVM(t, name)
		if !next.Has(v.Key) && s.absence.Hosts.Has(v.Host) && s.prefixes.former.Len() < api.MaxClusterMembers {
			s.prefixes.former.ReplaceOrInsert(formerMember{membership{v.Key, old.ID}, v.Host, v.Seq})
		}
	}
}

// mayReturn reports whether an op may put a VM back in a prefix although its host will not hear of that. The prefix may be nil.
func (s *State) mayReturn(op api.Op, v vm, p *prefix) bool {
	if !op.DespiteHeadless || p == nil {
		return false
	}
	m, has := s.prefixes.former.Get(formerMember{membership: membership{v.Key, p.ID}})
	return has && m.vmSeq == v.Seq && s.mayBeHeadless(v.Host)
}

// forgetFormerMember is for a VM that stops.
func (s *State) forgetFormerMember(vm route.Key) {
	var ended []formerMember
	s.prefixes.former.AscendRange(formerMember{membership: membership{vm: vm}}, formerMember{membership: membership{vm: vm + 1}}, func(m formerMember) bool {
		ended = append(ended, m)
		return true
	})
	for _, m := range ended {
		s.prefixes.former.Delete(m)
	}
}

// pruneFormerMembers follows each change of which hosts are absent.
func (s *State) pruneFormerMembers() {
	for _, m := range slices.Collect(all(s.prefixes.former)) {
		if !s.absence.Hosts.Has(m.host) {
			s.prefixes.former.Delete(m)
		}
	}
}

func (c *coder) formerMember(m *formerMember) {
	number(c, &m.vm)
	number(c, &m.prefix)
	number(c, &m.host)
	number(c, &m.vmSeq)
}

func (s *State) restoreFormerMembers(c *coder) {
	if c.version < level.L12 {
		return
	}
	c.each(func() {
		var m formerMember
		c.formerMember(&m)
		s.prefixes.former.ReplaceOrInsert(m)
	})
}
