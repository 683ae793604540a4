package session

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Send queues a message and flushes. A failure ends the session, and so comes
// out of Receive.
func (c *Conn) Send(m wire.Message) {
	c.Queue(wire.Encode(m))
	c.Flush()
}

// Queue puts a frame in line. It does no I/O, so a caller may fix the order of
// frames under its own lock, and Flush outside it. A peer of the previous release
// gets the frame without the fields that it lacks, and no message that it lacks.
func (c *Conn) Queue(frame []byte) {
	if c.level < level.Highest {
		frame = wire.Downgrade(frame, c.level)
	}
	if frame != nil {
		c.QueuePart(frame, 0, len(frame))
	}
}

// QueuePart is Queue for frame[from:to]. The frame must be at the peer's level, and its rest must be queued next.
func (c *Conn) QueuePart(frame []byte, from, to int) {
	if size := int64(len(frame)); size > max(int64(c.Limit/2), c.largest.Load()) {
		c.largest.Store(size)
	}
	if c.backlog.Add(int64(to-from)) > int64(c.Limit)+c.largest.Load() {
		c.fail(ErrBacklog)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.retired {
		c.queue = append(c.queue, frame[from:to])
	}
}

// Backlog returns how many queued bytes have yet to be written.
func (c *Conn) Backlog() int { return int(c.backlog.Load()) }

// Flush writes what is queued. It leaves to another goroutine what is large,
// and what the kernel has no room for.
func (c *Conn) Flush() {
	c.mu.Lock()
	busy := c.flushing || c.retired
	c.flushing = true
	c.mu.Unlock()
	if !busy {
		c.write(false)
	}
}

// FlushAll flushes a few connections itself, and leaves more to other goroutines, which keep the slice.
func FlushAll(conns []*Conn) {
	const inline, batch = 4, 96
	flush := func(conns []*Conn) {
		for _, conn := range conns {
			conn.Flush()
		}
	}
	if len(conns) <= inline {
		flush(conns)
		return
	}
	for some := range slices.Chunk(conns, batch) {
		go flush(some)
	}
}

// joinBuffers are shared, so that a round over thousands of sessions joins their frames in memory that is still in the cache.
var joinBuffers = sync.Pool{New: func() any { return new([]byte) }}

// write empties the queue. If it would have to wait and may not, it starts a goroutine that may.
func (c *Conn) write(mayWait bool) {
	for {
		if mayWait {
			if err := c.socket.drain(); err != nil {
				c.failWrite(err)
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
			c.failWrite(err)
			return
		}
		c.backlog.Add(-int64(len(chunk)))
	}
}

// failWrite ends the session. If the peer has closed it, its reason may still be
// unread, and to close now would discard that. So Receive is given time to end it.
func (c *Conn) failWrite(err error) {
	if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
		time.AfterFunc(reasonWait, func() { c.fail(err) })
		return
	}
	c.fail(err)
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
		c.flushing = false
		if c.joined != nil {
			joinBuffers.Put(c.joined)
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
		if c.joined == nil {
			c.joined = joinBuffers.Get().(*[]byte)
		}
		if taken == 1 {
			chunk = append((*c.joined)[:0], chunk...)
		}
		chunk = append(chunk, c.queue[taken]...)
		*c.joined = chunk
	}
	c.queue = slices.Delete(c.queue, 0, taken)
	return chunk
}
