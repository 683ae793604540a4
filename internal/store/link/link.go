// Package link carries calls from a control server to another, or to a witness.
//
// A link is one connection that many calls share. It proves itself with pings,
// because TCP takes minutes to notice a silent cut and many seconds to recover
// from one. While the direct path is down it takes a detour through another
// control server, so one cut pair of machines is no fault at all to its users.
// The pings also carry the roster, to whichever end has the older one.
package link

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/rpc"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

const (
	pingEvery = 100 * time.Millisecond
	// deadAfter is how long a ping may take. A dial has the limits of package
	// session: to give a slow handshake up so soon would only add one more to the load.
	deadAfter = 700 * time.Millisecond
	// A detour is tried less often than the direct path, which costs no
	// handshake while the target is dead.
	redialDirect = 50 * time.Millisecond
	redialDetour = 250 * time.Millisecond
	// linger lets the calls on a detour finish once the direct path is back.
	linger = time.Second
	// pingsKept is how many pings a round trip is the quickest of, so that it leaves out the time in queues.
	pingsKept = 16
)

// ErrDown means that a call was certainly not sent. After any other error it
// may have been carried out.
var ErrDown = errors.New("no connection")

// Link is a connection to one member, kept up for as long as it is one.
type Link struct {
	roster.Member
	role    pki.Role
	rosters roster.Holder
	hear    func(roster.Roster) // is given each roster that the member sends, saved or not
	logger  *slog.Logger
	warned  sync.Once // about a bad roster, which would come again with every ping
	ctx     context.Context
	close   context.CancelFunc
	// warnedOfMTU keeps a path that drops large packets from filling the log.
	warnedOfMTU sync.Once
	// paths has the direct path, then the detours. It is replaced, never changed.
	paths atomic.Pointer[[]*path]
	// roundTrip is a duration: see RoundTrip.
	roundTrip atomic.Int64
	// began and ended are when a connection was last offered to callers, and last withdrawn.
	began, ended atomic.Pointer[time.Time]
	dialFailed   atomic.Pointer[time.Time]
	reset        atomic.Pointer[reset] // see ResetAt
}

// A reset is the end of the connection that was in use, for any reason but silence.
type reset struct {
	path *path
	at   time.Time
}

// A path holds nil while it is down.
type path = atomic.Pointer[rpc.Client]

// Direct returns the same link without its detours.
func (l *Link) Direct() *Link {
	direct := &Link{Member: l.Member, ctx: l.ctx}
	direct.paths.Store(new((*l.paths.Load())[:1]))
	return direct
}

// Up reports whether a call would be sent.
func (l *Link) Up() bool { return l.client() != nil }

// ConnectedAt returns when the latest connection came into use, or zero if there has been none.
func (l *Link) ConnectedAt() time.Time {
	if began := l.began.Load(); began != nil {
		return *began
	}
	return time.Time{}
}

// ResetAt returns when the far end last closed or reset the connection that was in use.
// It is zero once a dial has failed since, as the member is then down.
func (l *Link) ResetAt() time.Time {
	if r := l.reset.Load(); r != nil {
		return r.at
	}
	return time.Time{}
}

// DialFailedAt returns when a direct dial last failed, or zero.
func (l *Link) DialFailedAt() time.Time {
	if at := l.dialFailed.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

// Echo returns once the far end has answered on the connection that is in use, or that has failed. It waits for no disk.
func (l *Link) Echo() error {
	client := l.client()
	if client == nil {
		return ErrDown
	}
	return client.Call(pingerName+".Ping", Ping{Version: math.MaxUint64}, new(Ping))
}

// UpWithin reports whether the link is up, or was less than so long ago.
func (l *Link) UpWithin(d time.Duration) bool {
	if l.Up() {
		return true
	}
	ended := l.ended.Load()
	return ended != nil && time.Since(*ended) < d
}

// RoundTrip returns what the quickest of the latest pings took. It is zero for a nil link, and until one has been answered.
func (l *Link) RoundTrip() time.Duration {
	if l == nil {
		return 0
	}
	return time.Duration(l.roundTrip.Load())
}

// Closed reports whether the link will never be up again.
func (l *Link) Closed() bool { return l.ctx.Err() != nil }

func (l *Link) client() *rpc.Client {
	for _, p := range *l.paths.Load() {
		if c := p.Load(); c != nil {
			return c
		}
	}
	return nil
}

// Call calls a method of the service that the target passed to [Serve]. It does
// not wait for a link that is down, as a nil one is.
func Call[Reply any](ctx context.Context, l *Link, method string, args any) (reply Reply, err error) {
	if l == nil {
		return reply, ErrDown
	}
	client := l.client()
	if client == nil || ctx.Err() != nil {
		return reply, ErrDown
	}
	late := new(Reply) // may be written after we have given up
	select {
	case call := <-client.Go(serviceName+"."+method, args, late, make(chan *rpc.Call, 1)).Done:
		if call.Error == rpc.ErrShutdown {
			return reply, ErrDown
		}
		return *late, call.Error
	case <-ctx.Done():
		return reply, ctx.Err()
	}
}

// addPath starts to keep one more path up. The first is the direct one. Calls
// must not overlap.
func (l *Link) addPath(ctx context.Context, redial time.Duration, dial func(context.Context) (net.Conn, error)) {
	p := new(path)
	paths := append(slices.Clip(*l.paths.Load()), p)
	l.paths.Store(&paths)
	wanted := func() bool { return p == paths[0] || paths[0].Load() == nil }
	go func() {
		for ; ctx.Err() == nil; time.Sleep(redial) {
			if !wanted() {
				continue
			}
			began := time.Now()
			if conn, err := dial(ctx); err == nil {
				l.use(ctx, p, conn, time.Since(began), wanted)
				continue
			}
			if p == paths[0] {
				l.dialFailed.Store(new(time.Now()))
			}
			if r := l.reset.Load(); r != nil && r.path == p {
				l.reset.CompareAndSwap(r, nil)
			}
		}
	}()
}

// use offers a connection to callers until it fails a ping. Each ping gets longer
// by what the last exchange took, as a new connection to a slow machine is slower still.
func (l *Link) use(ctx context.Context, p *path, conn net.Conn, took time.Duration, wanted func() bool) {
	// The client itself is never closed, only its connection. That way
	// rpc.ErrShutdown is returned for no call that was sent.
	ctx, broken := context.WithCancel(ctx)
	defer broken()
	failed := func(err error) {
		inUse := ctx.Err() == nil && p.Load() != nil && p.Load() == l.client()
		if inUse && !errors.Is(err, os.ErrDeadlineExceeded) {
			l.reset.Store(&reset{p, time.Now()})
		}
		broken()
	}
	client := newClient(watchedConn{conn, failed}, l.role, maxWitnessReply)
	hangUp := func() {
		if p.Load() == client {
			l.ended.Store(new(time.Now()))
		}
		p.CompareAndSwap(client, nil)
		go conn.Close() // saying goodbye can block
	}
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	taker := rosterTaker{rosters: l.rosters}
	padding := make([]byte, firstPadding)
	var pings []time.Duration
	var theirs uint64 // the version of the roster at the far end
	for lastWanted := time.Now(); time.Since(lastWanted) < linger; time.Sleep(pingEvery) {
		var reply Ping
		ping := newPing(l.rosters, theirs)
		ping.Padding = padding
		answered := expireAfterRunning(conn, pingEvery+deadAfter+2*took)
		err := client.Call(pingerName+".Ping", ping, &reply)
		took = answered()
		if err != nil {
			if padding != nil && errors.Is(err, os.ErrDeadlineExceeded) {
				l.warnedOfMTU.Do(func() {
					l.logger.Warn("a member took a connection, but answered no large ping: if that lasts, check the MTU of the path", "member", l.Name)
				})
			}
			return
		}
		padding = nil
		if err := taker.take(reply, askWait); err != nil {
			l.warned.Do(func() { l.logger.Error("cannot use the roster that a member sent", "member", l.Name, "err", err) })
		}
		if reply.Roster != nil {
			l.hear(*reply.Roster)
		}
		theirs = reply.Version
		if !reply.Refused && p.Load() != client {
			l.began.Store(new(time.Now()))
			p.Store(client)
		}
		pings = append(pings[max(len(pings)+1-pingsKept, 0):], took)
		if l.client() == client {
			l.roundTrip.Store(int64(slices.Min(pings)))
		}
		if wanted() {
			lastWanted = time.Now()
		}
	}
}

// expireAfterRunning ends a connection's reads and writes once this process has run for so long. It counts
// ticks, which are dropped while the process does not run: an answer may then be waiting in the socket.
// stop cancels that, and returns about how long the process has run.
func expireAfterRunning(conn net.Conn, limit time.Duration) (stop func() time.Duration) {
	const steps = 8
	began, stopped := time.Now(), make(chan struct{})
	var step atomic.Int64
	go func() {
		tick := time.NewTicker(limit / steps)
		defer tick.Stop()
		for ; step.Load() < steps; step.Add(1) {
			select {
			case <-tick.C:
			case <-stopped:
				return
			}
		}
		conn.SetDeadline(time.Now())
	}()
	return func() time.Duration {
		close(stopped)
		return min(time.Since(began), time.Duration(step.Load()+1)*limit/steps)
	}
}

// watchedConn reports a failed read. The client is always reading, so a link
// goes down as soon as the far end closes or resets it, and not at the next ping.
type watchedConn struct {
	net.Conn
	failed func(error)
}

func (c watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err != nil {
		c.failed(err)
	}
	return n, err
}
