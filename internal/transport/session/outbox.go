package session

import (
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Outbox notes which sessions a protocol's rules have queued frames for, so that
// a daemon can run the rules first and do the writing afterwards. Whatever guards
// the rules must guard the Outbox and its links too.
type Outbox struct {
	Bytes   uint64 // queued so far
	pending []*link
	// downgraded has the frames since the last Take that were encoded again for older peers, who share them too.
	downgraded map[frameAt][]byte
}

// frameAt names a frame by its first byte's address, and the level that it is wanted at.
type frameAt struct {
	frame *byte
	level level.Level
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
	o.downgraded = nil
	o.pending = o.pending[:0]
	return conns
}

// downgrade is wire.Downgrade, done once for all the sessions that get a frame together.
func (o *Outbox) downgrade(frame []byte, limit level.Level) []byte {
	key := frameAt{&frame[0], limit}
	lowered, ok := o.downgraded[key]
	if !ok {
		if o.downgraded == nil {
			o.downgraded = map[frameAt][]byte{}
		}
		lowered = wire.Downgrade(frame, limit)
		o.downgraded[key] = lowered
	}
	return lowered
}

func (l *link) Queue(frame []byte) {
	if wire.FrameLevel(frame) > l.level {
		frame = l.outbox.downgrade(frame, l.level)
	}
	if frame == nil {
		return
	}
	l.outbox.Bytes += uint64(len(frame))
	l.Conn.Queue(frame)
	if !l.pending {
		l.outbox.pending, l.pending = append(l.outbox.pending, l), true
	}
}

func (l *link) Abort(cause error) { go l.Conn.Abort(cause) }
