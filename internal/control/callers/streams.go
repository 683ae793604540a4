package callers

import (
	"crypto/tls"
	"net"
	"time"
)

// This file bounds the HTTP/2 streams of each caller. net/http has one limit for
// all connections, and a handler cannot count streams either: a short answer is
// sent after the handler returns, and a malformed request never reaches one. Each
// such stream keeps a goroutine until the peer takes its answer.
//
// So a Conn follows the frames that pass through it. While its owner has too many
// streams open, it reads no further, and new requests wait in the socket.

const (
	// Frames such as PING and RST_STREAM open no stream, and yet take memory and
	// time. An anonymous connection is read at this many frames a second.
	anonymousFrameRate  = 20
	anonymousFrameBurst = 100

	// recheckEvery is how often a Read that waits looks for room that other connections have made.
	recheckEvery = 100 * time.Millisecond
)

// Read implements net.Conn.
func (c *Conn) Read(p []byte) (int, error) {
	if err := c.handshake(); err != nil {
		c.explainPlainHTTP(err)
		return 0, err
	}
	n, err := c.in.read(c.Conn, p, c.awaitRoom)
	if err != nil {
		c.explainPlainHTTP(err)
	}
	return n, err
}

// Write implements net.Conn. A stream counts until its last frame has been written.
func (c *Conn) Write(p []byte) (int, error) {
	if err := c.handshake(); err != nil {
		return 0, err
	}
	if problem := asProblem(p); problem != nil && !c.in.isHTTP2.Load() {
		_, err := c.Conn.Write(problem)
		return len(p), err
	}
	n, err := c.Conn.Write(p)
	if c.in.isHTTP2.Load() {
		c.out.scan(p[:n], c.sent)
	}
	return n, err
}

func (c *Conn) handshake() error { return c.socket.handshake(c.Conn.(*tls.Conn)) }

// awaitRoom returns once net/http may have a frame that the peer has sent.
func (c *Conn) awaitRoom(f frameHeader) error {
	for {
		taken, err := c.receive(f)
		if taken || err != nil {
			return err
		}
		select {
		case <-c.wake:
		case <-time.After(recheckEvery):
		}
	}
}

// receive counts a frame from the peer, or reports false if it must wait.
func (c *Conn) receive(f frameHeader) (bool, error) {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	opens := f.kind == frameHeaders && f.stream > c.lastStream
	switch {
	case c.place == nil:
		return false, net.ErrClosed
	case opens && !c.mayOpenStream():
		return false, nil
	case c.owner.Class == Anonymous && !c.frameRate.Allow():
		return false, nil
	case opens:
		c.lastStream = f.stream
		c.streams[f.stream] = c.owner
		c.budget.add(c.owner, Streams, 1)
	case f.kind == frameReset:
		c.endStream(f.stream)
	}
	return true, nil
}

// mayOpenStream is the rule for sharing a pool, with two exceptions.
func (c *Conn) mayOpenStream() bool {
	b := c.budget
	owner := b.accounts[c.owner.Class][c.owner.Name]
	free := b.free[c.owner.Class][Streams]
	switch {
	case len(c.streams) == 0:
		return true // so that a new connection can always show its token
	case len(c.streams) < free/owner.conns.Len():
		// The owner's other connections hold more than their part. If this one had to wait
		// for them, so would the bodies of the requests that it has begun, until those timed out.
		return owner.held[Streams] < 2*free
	default:
		return b.fits(c.owner, Streams, 1)
	}
}

// sent counts a frame to the peer.
func (c *Conn) sent(f frameHeader) {
	if !f.endsStream() {
		return
	}
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	c.endStream(f.stream)
	c.wakeReader()
}

func (c *Conn) endStream(id uint32) {
	if holder, open := c.streams[id]; open {
		delete(c.streams, id)
		c.budget.add(holder, Streams, -1)
	}
}

func (c *Conn) wakeReader() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}
