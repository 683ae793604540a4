package wire

import "bytes"

// This file has the messages that only edges need.

// EdgeProtocol is spoken on a trunk: the one connection that an edge dials to its reflector.
const EdgeProtocol = "perch-edge/2"

// Bundle goes both ways on a trunk. One with no records is a keepalive.
type Bundle struct {
	Received uint64 // how many bytes of records the sender has had, in all
	Records  []byte // see package trunk
}

// Begin starts a session inside a host's connection to an edge. The edge sends it when it has a trunk,
// and the host sends it back. Whatever the host sent before that belongs to an earlier session.
type Begin struct{ Number uint64 }

// Suspend tells a host that its session has ended with the edge's trunk. The connection stays open for the next Begin.
type Suspend struct{ Reason string }

func (*Bundle) kind() kind { return kindBundle }
func (m *Bundle) fields(c *coder) {
	c.uint64(&m.Received)
	c.borrowed(&m.Records)
	if c.reading {
		m.Records = bytes.Clone(m.Records)
	}
}

func (*Begin) kind() kind        { return kindBegin }
func (m *Begin) fields(c *coder) { c.uint64(&m.Number) }

func (*Suspend) kind() kind        { return kindSuspend }
func (m *Suspend) fields(c *coder) { c.string(&m.Reason) }
