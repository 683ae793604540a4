package session

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

const (
	chunkSize   = 32 << 10               // encrypted at a time, so a stalled session holds no more than this
	bufferSize  = 1 << 10                // what a session reads into, between large frames
	smallRecord = 512                    // the most in one TLS record, with Conn.SmallRecords
	lastWords   = 100 * time.Millisecond // how long Abort gives its reason to get out
	reasonWait  = time.Second            // how long a failed write gives Receive to read the peer's
	arrivalGap  = 200 * time.Millisecond // the least time between two calls of Conn.Arriving for one frame
)

// ErrBacklog ends a session whose peer has stopped reading.
var ErrBacklog = errors.New("the peer does not read what it is sent")

// Conn carries wire messages. Any goroutine may send, and none ever waits for
// the peer, so that one slow receiver cannot delay another. One may Receive.
type Conn struct {
	Peer pki.Identity
	// Limit bounds a frame received, and the frames waiting to be sent beside one large frame, such
	// as a whole table. Lower it before use for a peer that is not trusted with wire.MaxFrame.
	Limit int
	// MaxItems is wire.Decoder's, for a peer that is not trusted with memory.
	MaxItems uint64
	// Screen, if not nil, sees the header of each frame before the rest is read,
	// and Weigh each message. An error from either ends the session.
	Screen func(header []byte) error
	Weigh  func(wire.Message) error
	// Arriving, if not nil, is called now and then while the bytes of a frame keep
	// coming. A frame can take longer than the silence that ends a session.
	// It is given how long the rest is likely to take, or zero if that is not known.
	Arriving func(left time.Duration)
	// SmallRecords is for a peer that has thousands of sessions. Its TLS keeps,
	// for each and for good, a buffer of up to four times the largest record.
	SmallRecords bool
	// Trunk is for a connection that carries many hosts' words. A Poller reads all that has arrived on it at each look.
	Trunk bool

	tls    *tls.Conn
	socket *socket
	level  level.Level

	// For the one goroutine that receives:
	decoder  wire.Decoder
	in       []byte // in[:used] was the last frame; the rest has been read ahead
	used     int
	screened bool // Screen has seen the frame that is being read
	lent     bool // the last frame was a snapshot, which a table goes on reading
	keep     int  // the largest in that is worth keeping for the next frame
	// toldArriving is when Arriving was last called for the frame that is being read.
	toldArriving time.Time
	arrival      arrival
	// suspendable is set on a host's session through an edge, and suspended once a wire.Suspend has ended that.
	suspendable, suspended bool

	mu       sync.Mutex
	queue    [][]byte // frames, which may be shared with other sessions and are never changed
	flushing bool     // one goroutine is writing, and will also write what is queued meanwhile
	cause    error    // why this end closed, or will once its queue is written
	retired  bool     // the connection now belongs to a later session
	joined   *[]byte  // from joinBuffers, for the goroutine that is flushing
	backlog  atomic.Int64
	largest  atomic.Int64 // of the frames queued, if that was over half of Limit
}

// NewConn takes over a connection from a Dialer or an Endpoint.
func NewConn(conn net.Conn) *Conn {
	secure := conn.(*tls.Conn)
	c := &Conn{Peer: Peer(conn), Limit: wire.MaxFrame, tls: secure, socket: secure.NetConn().(*socket), keep: 8 * bufferSize}
	c.level = wire.ProtocolLevel(secure.ConnectionState().NegotiatedProtocol)
	c.socket.arriving = nil
	if !c.socket.eager { // it is already, if an earlier session had the connection
		c.socket.eager = true
	}
	return c
}

// Level returns the highest level that both ends know.
func (c *Conn) Level() level.Level { return c.level }

// Delayed reports whether the peer is a host with no feed, whose handshake waited long behind others.
func (c *Conn) Delayed() bool { return c.socket.delayed }

// HasUnread reports whether the kernel holds bytes from the peer that Receive has yet to read. Any goroutine may call it.
func (c *Conn) HasUnread() bool {
	n, _ := c.socket.peek()
	return n > 0
}

// Close ends the session at once, without a word.
func (c *Conn) Close() { c.fail(net.ErrClosed) }

// Abort ends the session, and tells the peer why. It does not wait: if another
// goroutine is writing, that one closes the socket, or else a timer soon does.
func (c *Conn) Abort(cause error) { c.refuse(cause) }

// refuse is Abort, and returns the first cause that there was.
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
	retired := c.retired
	c.mu.Unlock()
	if !retired {
		c.socket.Close()
	}
	return cause
}
