package wire

import (
	"fmt"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has what is said about VMs whose ports have not appeared. Such a VM
// is named by the seq of its placement. A cluster of stand-ins sends none of it.

// MostUnwired is as many VMs as a Ports may name.
const MostUnwired = 8192

// Ports is the whole list of a host's VMs that have no port, in order. A host
// whose VMs need ports sends it before its first Progress, and again before any
// Progress that it has changed for.
type Ports struct {
	Unwired []route.Seq
	Check   SelfCheck
	// NoGuard says that the host lacks the tables which close a new port while it has neither an agent nor a filter.
	NoGuard bool
}

// HostPorts is one host's Ports, in a Report.
type HostPorts struct {
	Host route.HostID
	Ports
}

// SeqChanges changes the receiver's copy of a set that the sender keeps for the
// session, such as the routes that are excused: owed only for want of a port.
type SeqChanges struct {
	Version   uint64 // to a host: rises with each change, and comes back in Progress.Excuses
	Whole     bool   // the set is just Add
	Add, Drop []route.Seq
}

func (m *SeqChanges) String() string { return fmt.Sprint(*m) }

// SeqSet is the receiver's copy. It is nil while it is empty.
type SeqSet map[route.Seq]bool

// Apply takes the next change.
func (s *SeqSet) Apply(m *SeqChanges) {
	if m.Whole || *s == nil {
		*s = make(SeqSet, len(m.Add))
	}
	for _, seq := range m.Add {
		(*s)[seq] = true
	}
	for _, seq := range m.Drop {
		delete(*s, seq)
	}
	if len(*s) == 0 {
		*s = nil
	}
}

func (*Ports) kind() kind { return kindPorts }
func (m *Ports) fields(c *coder) {
	c.rising(&m.Unwired, MostUnwired)
	c.since(level.L11, func() { c.selfCheck(&m.Check) })
	c.since(level.L12, func() { c.bool(&m.NoGuard) })
	c.since(level.L12, func() {
		shortList(c, &m.Check.Pairs.Unreached, MostPinged, (*coder).hostID)
		shortList(c, &m.Check.Pairs.OnlySmall, MostPinged, (*coder).hostID)
	})
}

func (c *coder) seqChanges(m *SeqChanges) {
	c.uint64(&m.Version)
	c.bool(&m.Whole)
	c.rising(&m.Add, anyNumber)
	c.rising(&m.Drop, anyNumber)
}

// rising codes sorted seqs by the steps between them, which take a byte or two.
func (c *coder) rising(seqs *[]route.Seq, most uint32) {
	var last route.Seq
	shortList(c, seqs, most, func(c *coder, seq *route.Seq) {
		step := *seq - last
		if number(c, &step, route.MaxSeq-last); c.reading {
			*seq = last + step
		}
		last = *seq
	})
}
