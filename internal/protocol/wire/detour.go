package wire

import "bytes"

// This file has the messages by which reflectors talk through a control server,
// while they cannot talk directly. The server passes each on to the reflector that
// Peer names, after it has changed Peer to the sender. It keeps none of them.

// DetourRequest asks a peer to send its messages through the control servers too.
// A reflector repeats it for as long as it does not hear that peer directly.
type DetourRequest struct {
	Peer  uint32
	Stamp Stamp
}

// A Stamp is a reading of one reflector's clock.
type Stamp struct {
	Boot  uint64 // differs from one run of the reflector to the next
	Clock uint64 // in nanoseconds; it never goes back within a run
}

// Detour carries an Announce, a Heard or a Summary to a peer that has asked for that.
type Detour struct {
	Peer uint32
	// Echo is from the receiver's latest request. The message was sent after that,
	// so the receiver can tell by its own clock how old the message is at most.
	Echo  Stamp
	Count uint64 // rises with each message, which tells a copy from news
	Frame []byte
}

func (c *coder) stamp(s *Stamp) {
	c.uint64(&s.Boot)
	c.uint64(&s.Clock)
}

func (*DetourRequest) kind() kind { return kindDetourRequest }
func (m *DetourRequest) fields(c *coder) {
	c.uint32(&m.Peer)
	c.stamp(&m.Stamp)
}

func (*Detour) kind() kind { return kindDetour }
func (m *Detour) fields(c *coder) {
	c.uint32(&m.Peer)
	c.stamp(&m.Echo)
	c.uint64(&m.Count)
	c.borrowed(&m.Frame)
	if c.reading {
		m.Frame = bytes.Clone(m.Frame)
	}
}
