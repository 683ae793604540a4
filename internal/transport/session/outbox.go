package session

import "github.com/kestrel-mobile/perch/internal/protocol/wire"

// Outbox notes which sessions a protocol's rules have queued frames for, so that
// a daemon can run the rules first and do the writing afterwards. Whatever guards
// the rules must guard the Outbox and its links too.
type Outbox struct {
	Bytes   uint64 // queued so far
	pending []*link
}

type link struct {
	*Conn
	outbox  *Outbox
	pending bool
}

// Link returns c as the rules are to see it.
func (o *Outbox) Link(c *Conn) wire.Link { return &link{Conn: c, outbox: o} }

// Take appends the sessions that need a Flush to conns, and forgets them.
func (o *Outbox) Take(conns []*Conn) []*Conn {
	for _, l := range o.pending {
		conns, l.pending = append(conns, l.Conn), false
	}
	clear(o.pending)
	o.pending = o.pending[:0]
	return conns
}

func (l *link) Queue(frame []byte) {
	l.outbox.Bytes += uint64(len(frame))
	l.Conn.Queue(frame)
	if !l.pending {
		l.outbox.pending, l.pending = append(l.outbox.pending, l), true
	}
}

func (l *link) Abort(cause error) { go l.Conn.Abort(cause) }
