package intent

import (
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/ticket"
)

// Placement returns a VM and how it came to be where it is, and a ticket for it that has yet to be signed.
// Both are empty, but for the epoch, if there is no such VM.
func (s *State) Placement(tenant, name string, now time.Time) (api.Placement, ticket.Ticket) {
	p := api.Placement{Epoch: uint8(s.Epoch())}
	document, problem := s.VM(tenant, name)
	if problem != nil {
		return p, ticket.Ticket{}
	}
	p.VM = &document
	v, _ := s.findVM(s.tenants[tenant], name)
	p.OpenToHosts = s.isOpenToHosts(v)
	if e := s.lastPlacing(v); e != nil {
		if age := now.Sub(e.at.time()); age > -time.Second { // or else some server's clock is wrong
			p.AgeMillis = new(uint64(max(age.Milliseconds(), 0)) + uint64(e.heldUpMillis))
		}
		author := s.keyring.last(func(t *Token) bool { return t.Name == e.by })
		p.ByHost = author != nil && author.Role == api.OneHost
	}
	return p, ticket.Ticket{Port: v.Port, Address: document.Address.As4(), Seq: s.Seq()}
}

// lastPlacing returns a VM's last start, move or park, or nil if the history no longer has it.
func (s *State) lastPlacing(v vm) *entry {
	for seq := uint64(v.Seq); seq >= s.history.first; seq-- {
		if e := s.history.at(seq); e.Key == v.Key && e.Port == v.Port && !e.regrouped {
			return e
		}
	}
	return nil
}
