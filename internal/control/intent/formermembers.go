package intent

import (
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file keeps which VMs have left a prefix while their hosts were absent. If such a host's
// copy of the prefix still has the VM, it lets that send from those addresses. The VM can then be put back.

// A formerMember is made at a prefix's first put while a VM's host is absent. It lasts until that host is back, or the VM stops.
type formerMember struct {
	membership
	host  route.HostID
	vmSeq route.Seq // If the VM has another, it has been moved or parked since.
	had   route.Seq // the version that this put replaced, or vmSeq if that is later
	left  route.Seq // the first since that lacks the VM, or zero
}

// A Return is that of a VM to a prefix. The host's copy has the VM if the host has the change Had, and lacks the change Left.
type Return struct {
	Host      route.HostID
	Had, Left route.Seq
}

// Returns lists those that an op would make. The log does not know how far a host has come, so the proposer must check them.
func (s *State) Returns(op api.Op) (returns []Return) {
	t := s.tenants[op.Tenant]
	if t == nil || !op.DespiteHeadless {
		return nil
	}
	p, _ := s.prefixes.byName.Get(prefixNamed(t, op.Name))
	for _, name := range slices.Concat(op.Via.Items(), op.Standby.Items()) {
		if v, found := s.findVM(t, name); found && s.mayReturn(op, v, p) && !p.Has(v.Key) {
			m, _ := s.prefixes.former.Get(formerMember{membership: membership{v.Key, p.ID}})
			returns = append(returns, Return{m.host, m.had, m.left})
		}
	}
	return returns
}

// checkReturns goes by the proposer's word.
func (s *State) checkReturns(op Op) *api.Problem {
	for _, r := range s.Returns(op.Op) {
		if h := s.hostWithID(r.Host); op.callsDown(h) {
			return conflict(api.CodeHostDown, "host %s is headless, and is not known to have its VMs in prefix %s still: leave those out, move them, or wait for the host", h.name, op.Name)
		}
	}
	return nil
}

// noteFormerMembers is for a put that replaces a version of a prefix.
func (s *State) noteFormerMembers(t *tenant, old, next *prefix) {
	if s.level < level.L12 || old == nil || len(s.absence.Hosts) == 0 {
		return
	}
	for _, name := range old.all() {
		v, _ := s.findVM(t, name)
		m, has := s.prefixes.former.Get(formerMember{membership: membership{v.Key, old.ID}})
		if !s.absence.Hosts.Has(v.Host) || !has && s.prefixes.former.Len() >= api.MaxClusterMembers {
			continue
		}
		if m.vmSeq != v.Seq {
			m = formerMember{membership: membership{v.Key, old.ID}, host: v.Host, vmSeq: v.Seq, had: max(old.seq, v.Seq)}
		}
		if m.left == 0 && !next.Has(v.Key) {
			m.left = s.nextSeq()
		}
		s.prefixes.former.ReplaceOrInsert(m)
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
	number(c, &m.had)
	number(c, &m.left)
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
