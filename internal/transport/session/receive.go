package session

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Receive waits for the next message; wire.Decoder says how long that is valid.
// After an error the session is closed, unless that is ErrSuspended.
func (c *Conn) Receive() (wire.Message, error) {
	frame, err := c.nextFrame()
	if refused, ok := err.(screenedOut); ok {
		return nil, refused.error
	}
	if err == errNoData {
		return nil, err // which only a Poller sees
	} else if err != nil {
		return nil, c.fail(err)
	}
	c.decoder.MaxItems = c.MaxItems
	m, err := c.decoder.Decode(frame)
	if err != nil {
		return nil, c.fail(err)
	}
	if n, ok := m.(*wire.Notification); ok {
		return nil, c.fail(fmt.Errorf("closed by %s: %w", c.Peer.Name, Refusal(fmt.Sprintf("%.2000s", n.Reason))))
	}
	if s, ok := m.(*wire.Suspend); ok && c.suspendable {
		c.suspended = true
		return nil, fmt.Errorf("%w: %.2000s", ErrSuspended, s.Reason)
	}
	u, isUpdate := m.(*wire.Update)
	c.lent = isUpdate && u.Snapshot
	if c.Weigh != nil {
		if err := c.Weigh(m); err != nil {
			return nil, c.refuse(err)
		}
	}
	return m, nil
}

// screenedOut is Screen's refusal of a frame. The socket must stay open until the peer has been sent the reason.
type screenedOut struct{ error }

// LastFrame returns the frame that Receive last read. It is valid until the next call.
func (c *Conn) LastFrame() []byte { return c.in[:c.used] }

// LastSize returns the length of the frame that Receive last read.
func (c *Conn) LastSize() int { return c.used }

// nextFrame can be called again after errNoData, and goes on where it was.
func (c *Conn) nextFrame() ([]byte, error) {
	if ahead := c.in[c.used:]; c.used > 0 {
		c.decoder.Release()
		if c.lent || cap(c.in) > c.keep && len(ahead) <= bufferSize {
			c.in = nil
		}
		c.in, c.used = append(c.in[:0], ahead...), 0
	}
	if err := c.fill(wire.HeaderSize); err != nil {
		return nil, err
	}
	size := wire.FrameSize(c.in)
	if size > c.Limit {
		return nil, fmt.Errorf("%w: a frame of %d bytes", wire.ErrMalformed, size)
	}
	if c.Screen != nil && !c.screened {
		if err := c.Screen(c.in[:wire.HeaderSize]); err != nil {
			return nil, screenedOut{c.refuse(err)}
		}
	}
	c.screened = true
	if err := c.fill(size); err != nil {
		return nil, err
	}
	c.used, c.screened = size, false
	if wire.Holds[*wire.Subscribe](c.in) {
		c.socket.retransmitSooner()
	}
	return c.in[:size], nil
}

// fill reads until the buffer holds size bytes or more.
func (c *Conn) fill(size int) error {
	have := len(c.in)
	if have >= size {
		return nil
	}
	c.in = slices.Grow(c.in, max(size, bufferSize)-have)
	if c.Arriving != nil && c.socket.arriving == nil {
		c.socket.arriving = c.noteArriving // bound once, so that a frame allocates nothing
	}
	c.socket.midFrame = false
	c.toldArriving = time.Time{}
	c.arrival = arrival{size: size}
	for {
		n, err := io.ReadAtLeast(c.tls, c.in[len(c.in):cap(c.in)], 1)
		if c.in = c.in[:len(c.in)+n]; err != nil || len(c.in) >= size {
			return err
		}
	}
}

func (c *Conn) noteArriving() {
	if time.Since(c.toldArriving) >= arrivalGap {
		c.toldArriving = time.Now()
		c.Arriving(c.arrival.timeLeft(len(c.in), c.toldArriving))
	}
}

// An arrival measures how fast a frame comes in.
type arrival struct {
	size  int
	since time.Time
	had   int // bytes, at that time
}

// timeLeft returns how long the rest of the frame will take at the rate so far, or zero if no rate is known.
func (a *arrival) timeLeft(have int, now time.Time) time.Duration {
	if a.since.IsZero() {
		a.since = now
		a.had = have
	}
	if have == a.had {
		return 0
	}
	seconds := now.Sub(a.since).Seconds() * float64(a.size-have) / float64(have-a.had)
	return time.Duration(min(seconds, time.Hour.Seconds()) * float64(time.Second))
}
