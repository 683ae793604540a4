package intent

import (
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/ticket"
)

// A placing is a VM's last start, move or park. A host sets a guest's arrival against it, however
// long that host was held up, so it outlasts the history and the epoch. It is zero if it was made below level 12.
type placing struct {
	at        instant // for a host's move, that of the guest's arrival
	byHost    bool
	inherited bool // it was made in an earlier epoch
}

// placingBy returns the placing that an op makes.
func (s *State) placingBy(op Op) placing {
	if s.level < level.L12 {
		return placing{}
	}
	return placing{at: instantOf(s.author.at.Add(-time.Duration(op.HeldUpMillis) * time.Millisecond)), byHost: s.author.Role == api.OneHost}
}

// Placement returns a VM and how it came to be where it is, and a ticket for it that has yet to be signed.
// If there is no such VM, the ticket is empty and the placement tells only of the epoch.
func (s *State) Placement(tenant, name string, now time.Time) (api.Placement, ticket.Ticket) {
	p := s.PlacementOfStopped(0, now)
	document, problem := s.VM(tenant, name)
	if problem != nil {
		return p, ticket.Ticket{}
	}
	p.VM = &document
	v, _ := s.findVM(s.tenants[tenant], name)
	p.OpenToHosts = s.isOpenToHosts(v)
	last := s.lastPlacing(v)
	p.AgeMillis, p.ByHost, p.Inherited = last.at.age(now), last.byHost, last.inherited
	return p, ticket.Ticket{Port: v.Port, Address: document.Address.As4(), Seq: s.Seq()}
}

// PlacementOfStopped is Placement for a VM that is gone. It tells when the VM with a port stopped, if that is known.
func (s *State) PlacementOfStopped(port route.Port, now time.Time) api.Placement {
	p := api.Placement{Epoch: uint8(s.Epoch())}
	for _, seq := range s.knownEpochEnds() {
		p.EpochEnds = append(p.EpochEnds, uint64(seq))
	}
	if stop := s.ports.lastStop[port]; stop != 0 {
		e := s.history.at(uint64(stop))
		p.AgeMillis = e.at.age(now)
		p.LastOpen = e.groups == nil
		if e.groups != nil {
			p.LastGroups, p.LastUntracked = e.groups.names, e.groups.untracked
		}
	} else if retired, known := s.ports.retired.Get(retiredPort{port: port}); known {
		p.AgeMillis = retired.at.age(now)
	}
	return p
}

// age returns nil if the instant is not known, or if some server's clock is so wrong that it lies in the future.
func (i instant) age(now time.Time) *uint64 {
	age := now.Sub(i.time())
	if i == 0 || age <= -time.Second {
		return nil
	}
	return new(uint64(max(age.Milliseconds(), 0)))
}

// lastPlacing looks in the history for one that was made below level 12.
func (s *State) lastPlacing(v vm) placing {
	for seq := uint64(v.Seq); v.placed.at == 0 && seq >= s.history.first; seq-- {
		if e := s.history.at(seq); e.Key == v.Key && e.Port == v.Port && !e.regrouped {
			author := s.keyring.last(func(t *Token) bool { return t.Name == e.by })
			return placing{at: e.at, byHost: author != nil && author.Role == api.OneHost}
		}
	}
	return v.placed
}

func (c *coder) placing(p *placing) {
	if c.since(level.L12, *p != placing{}) {
		number(c, &p.at)
		c.bool(&p.byHost)
		c.bool(&p.inherited)
	}
}
