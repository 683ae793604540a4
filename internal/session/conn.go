package session

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/wire"
)

const (
	chunkSize   = 32 << 10 // encrypted at a time, so a stalled session holds no more than this
	bufferSize  = 1 << 10  // what a session reads into, between large frames
	smallRecord = 512
	lastWords   = 100 * time.Millisecond
)

// ErrBacklog ends a session whose peer has stopped reading.
var ErrBacklog = errors.New("the peer does not read what it is sent")

// Conn carries wire messages. Any goroutine may send, and none ever waits for
// the peer, so that one slow receiver cannot delay another. One may Receive.
type Conn struct {
	Peer pki.Identity
	// Limit bounds a frame received, and the frames waiting to be sent. Lower
	// it before use for a peer that is not trusted with wire.MaxFrame.
	Limit int
	// Screen, if not nil, sees the header of each frame before the rest is read,
	// and Weigh each message. An error from either ends the session.
	Screen func(header []byte) error
	Weigh  func(wire.Message) error
	// SmallRecords is for a peer that has thousands of sessions. Its TLS keeps,
	// for each and for good, a buffer of up to four times the largest record.
	SmallRecords bool

	tls    *tls.Conn
	socket *socket

	decoder  wire.Decoder
	in       []byte // in[:used] was the last frame; the rest has been read ahead
	used     int
	screened bool // the frame that is being read
	lent     bool // the last frame was a snapshot, which a table goes on reading
	keep     int  // the largest in that is worth keeping for the next frame

	mu       sync.Mutex
	queue    [][]byte // frames, which may be shared with other sessions and are never changed
	flushing bool     // one goroutine is writing, and will also write what is queued meanwhile
	cause    error    // why this end closed, or will once its queue is written
	joined   []byte   // for the goroutine that is flushing
	backlog  atomic.Int64
}

// NewConn takes over a connection from a Dialer or an Endpoint.
func NewConn(conn net.Conn) *Conn {
	secure := conn.(*tls.Conn)
	c := &Conn{Peer: Peer(conn), Limit: wire.MaxFrame, tls: secure, socket: secure.NetConn().(*socket), keep: 8 * bufferSize}
	c.socket.eager = true
	return c
}

// Send queues a message and flushes. A failure ends the session, and so comes
// out of Receive.
func (c *Conn) Send(m wire.Message) {
	c.Queue(wire.Encode(m))
	c.Flush()
}

// Queue puts a frame in line. It does no I/O, so a caller may fix the order of
// frames under its own lock, and Flush outside it.
func (c *Conn) Queue(frame []byte) {
	if c.backlog.Add(int64(len(frame))) > int64(c.Limit) {
		c.fail(ErrBacklog)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue = append(c.queue, frame)
}

// Backlog returns how many queued bytes have yet to be written.
func (c *Conn) Backlog() int { return int(c.backlog.Load()) }

// Flush writes what is queued. It leaves to another goroutine what is large,
// and what the kernel has no room for.
func (c *Conn) Flush() {
	c.mu.Lock()
	busy := c.flushing
	c.flushing = true
	c.mu.Unlock()
	if !busy {
		c.write(false)
	}
}

func (c *Conn) write(mayWait bool) {
	for {
		if mayWait {
			if err := c.socket.drain(); err != nil {
				c.fail(err)
				return
			}
		} else if c.Backlog() > chunkSize || len(c.socket.spilled()) > 0 {
			go c.write(true)
			return
		}
		chunk := c.nextChunk()
		if chunk == nil {
			return
		}
		if err := c.encrypt(chunk); err != nil {
			c.fail(err)
			return
		}
		c.backlog.Add(-int64(len(chunk)))
	}
}

// encrypt gives a chunk to the socket, which never waits.
func (c *Conn) encrypt(chunk []byte) error {
	if !c.SmallRecords || len(chunk) <= smallRecord {
		_, err := c.tls.Write(chunk)
		return err
	}
	c.socket.gather(true)
	defer c.socket.gather(false)
	for record := range slices.Chunk(chunk, smallRecord) {
		if _, err := c.tls.Write(record); err != nil {
			return err
		}
	}
	return nil
}

// nextChunk takes the next bytes to write, joining small frames so that they
// wake the peer once. When there are none it ends the flush.
func (c *Conn) nextChunk() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) == 0 {
		if c.flushing = false; cap(c.joined) > bufferSize {
			c.joined = nil
		}
		if c.cause != nil {
			c.socket.Close()
		}
		return nil
	}
	chunk, taken := c.queue[0], 1
	if len(chunk) > chunkSize {
		c.queue[0] = chunk[chunkSize:]
		return chunk[:chunkSize]
	}
	for ; taken < len(c.queue) && len(chunk)+len(c.queue[taken]) <= chunkSize; taken++ {
		if taken == 1 {
			chunk = append(c.joined[:0], chunk...)
		}
		chunk = append(chunk, c.queue[taken]...)
		c.joined = chunk
	}
	c.queue = slices.Delete(c.queue, 0, taken)
	return chunk
}

// Receive waits for the next message; wire.Decoder says how long that is valid.
// After an error the session is closed.
func (c *Conn) Receive() (wire.Message, error) {
	frame, err := c.nextFrame()
	if err == errNoData {
		return nil, err // which only a Poller sees
	} else if err != nil {
		return nil, c.fail(err)
	}
	m, err := c.decoder.Decode(frame)
	if err != nil {
		return nil, c.fail(err)
	}
	if n, ok := m.(*wire.Notification); ok {
		return nil, c.fail(fmt.Errorf("closed by %s: %w", c.Peer.Name, Refusal(n.Reason)))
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

// LastSize returns the length of the frame that Receive last read.
func (c *Conn) LastSize() int { return c.used }

func (c *Conn) nextFrame() ([]byte, error) {
	if ahead := c.in[c.used:]; c.used > 0 {
		if c.decoder.Release(); c.lent || cap(c.in) > c.keep && len(ahead) <= bufferSize {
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
			return nil, c.refuse(err)
		}
	}
	c.screened = true
	if err := c.fill(size); err != nil {
		return nil, err
	}
	c.used, c.screened = size, false
	return c.in[:size], nil
}

// fill reads until the buffer holds size bytes or more.
func (c *Conn) fill(size int) error {
	have := len(c.in)
	if have >= size {
		return nil
	}
	c.in = slices.Grow(c.in, max(size, bufferSize)-have)
	n, err := io.ReadAtLeast(c.tls, c.in[have:cap(c.in)], size-have)
	c.in = c.in[:have+n]
	return err
}

// Close ends the session at once, without a word.
func (c *Conn) Close() { c.fail(net.ErrClosed) }

// Abort ends the session, and tells the peer why. It does not wait: if another
// goroutine is writing, that one closes the socket, or else a timer soon does.
func (c *Conn) Abort(cause error) { c.refuse(cause) }

func (c *Conn) refuse(cause error) error {
	c.Queue(wire.Encode(&wire.Notification{Reason: cause.Error()}))
	c.mu.Lock()
	c.cause = cmp.Or(c.cause, cause)
	cause = c.cause
	c.mu.Unlock()
	c.Flush()
	time.AfterFunc(lastWords, c.Close)
	return cause
}

// fail closes the socket, and returns the first cause that there was.
func (c *Conn) fail(cause error) error {
	c.mu.Lock()
	if c.cause == nil {
		c.cause = cause
	}
	cause = c.cause
	c.mu.Unlock()
	c.socket.Close()
	return cause
}
