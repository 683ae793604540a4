package wire

import "github.com/kestrel-mobile/perch/internal/protocol/roster"

// Roster says who the control servers and reflectors are. It goes from a control
// server to a reflector, and from a reflector to its peers and hosts: at the start
// of each session, and ahead of whatever the sender learnt after it.
// The receiver must check its signature before it takes a newer one.
type Roster struct{ roster.Roster }

func (*Roster) kind() kind { return kindRoster }
func (m *Roster) fields(c *coder) {
	c.uint64(&m.Version)
	for _, members := range []*roster.Members{&m.Controls, &m.Reflectors, &m.RemovedControls, &m.RemovedReflectors} {
		list(c, (*[]roster.Member)(members), (*coder).member)
	}
	c.borrowed(&m.Signature)
	if c.reading {
		m.Signature = append([]byte(nil), m.Signature...) // it outlives the frame
	}
	c.require(!c.reading || m.Check() == nil)
}

func (c *coder) member(m *roster.Member) {
	c.string(&m.Name)
	c.uint32(&m.ID)
	c.string(&m.Addr)
	c.string(&m.API)
	c.string((*string)(&m.State))
}
