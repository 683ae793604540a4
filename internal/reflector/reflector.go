// Package reflector is the daemon that relays routes: the sockets and timers
// around a relay. All that it keeps on disk is the control servers' witness.
package reflector

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/relay"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/session"
	"github.com/kestrel-mobile/perch/internal/wire"
	"github.com/kestrel-mobile/perch/internal/witness"
)

const (
	// hostLimit bounds what one host can make a reflector hold: room for a
	// table of some three million routes, in either direction.
	hostLimit = 32 << 20
	// flushBatch is how many sessions one goroutine writes to in a row.
	flushBatch = 128
)

// Config describes a reflector.
type Config struct {
	Credentials *pki.Credentials
	DataDir     string
	Listen      string
	Metrics     string // the address for Prometheus; none if empty
	Controls    session.Members
	Reflectors  session.Members // this one too
	Logger      *slog.Logger
}

type reflector struct {
	started time.Time
	timer   *time.Timer

	// hosts is taken before mu, by host sessions alone. So however many of
	// those are busy, the intent and the timer wait behind one at most.
	hosts sync.Mutex

	mu     sync.Mutex
	relay  *relay.Relay
	outbox session.Outbox
	due    time.Duration // what the timer is set for
}

// Run relays routes until ctx ends.
func Run(ctx context.Context, config Config) error {
	self := config.Credentials.Identity
	if self.Role != pki.Reflector || config.Reflectors.Index(self.Name) < 0 {
		return fmt.Errorf("the certificate is for %s %s, which is not in --reflectors", self.Role, self.Name)
	}
	endpoint, err := session.Listen(config.Listen, config.Credentials)
	if err != nil {
		return err
	}
	r := &reflector{started: time.Now(), timer: time.NewTimer(0)}
	r.relay = relay.New(relay.Config{ID: self.ID, Controls: len(config.Controls), Seed: rand.Uint64(), Logger: config.Logger}, 0)

	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer endpoint.Close()
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)

	tasks.Go(func() { stop(witness.Serve(running, config.DataDir, endpoint, config.Logger)) })
	if config.Metrics != "" {
		tasks.Go(func() { stop(r.serveMetrics(running, config.Metrics)) })
	}
	go r.accept(running, endpoint.Listener(wire.HostProtocol, pki.Host))
	go r.accept(running, endpoint.Listener(wire.PeerProtocol, pki.Reflector))
	for _, control := range config.Controls {
		tasks.Go(func() { endpoint.Maintain(running, control, pki.Control, wire.ControlProtocol, config.Logger, r.serve) })
	}
	for _, peer := range config.Reflectors {
		if self.Name < peer.Name { // of each pair, one dials
			tasks.Go(func() { endpoint.Maintain(running, peer, pki.Reflector, wire.PeerProtocol, config.Logger, r.serve) })
		}
	}

	for {
		select {
		case <-r.timer.C:
			r.step(func(now time.Duration) {
				r.relay.Tick(now)
				r.due = 0
			})
		case <-running.Done():
			if ctx.Err() != nil {
				return nil
			}
			return context.Cause(running)
		}
	}
}

func (r *reflector) accept(ctx context.Context, listener net.Listener) {
	for {
		tls, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			conn := session.NewConn(tls)
			defer context.AfterFunc(ctx, conn.Close)()
			r.serve(conn)
		}()
	}
}

// serve runs one session, as whatever its certificate says the peer is.
func (r *reflector) serve(conn *session.Conn) error {
	step := r.step
	if conn.Peer.Role == pki.Host {
		step = r.stepForHost
	}
	var s relay.Session
	step(func(now time.Duration) {
		switch link := r.outbox.Link(conn); conn.Peer.Role {
		case pki.Control:
			s = r.relay.AddControl(link, now)
		case pki.Reflector:
			s = r.relay.AddPeer(conn.Peer.ID, link, now)
		default:
			conn.Limit = hostLimit
			s = r.relay.AddHost(route.HostID(conn.Peer.ID), link, now)
		}
	})
	defer step(func(time.Duration) { r.relay.Disconnect(s) })
	for {
		m, err := conn.Receive()
		if err != nil {
			return err
		}
		step(func(now time.Duration) { r.relay.Receive(s, m, now) })
	}
}

// step runs the protocol under the lock, and then sends what it queued.
func (r *reflector) step(do func(now time.Duration)) { flush(r.locked(do)) }

func (r *reflector) stepForHost(do func(now time.Duration)) {
	r.hosts.Lock()
	conns := r.locked(do)
	r.hosts.Unlock()
	flush(conns)
}

func (r *reflector) locked(do func(now time.Duration)) []*session.Conn {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Since(r.started)
	do(now)
	if due := r.relay.Due(); r.due == 0 || due < r.due {
		r.due = due
		r.timer.Reset(due - now)
	}
	return r.outbox.Take(nil)
}

func flush(conns []*session.Conn) {
	for ; len(conns) > flushBatch; conns = conns[flushBatch:] {
		go flush(conns[:flushBatch])
	}
	for _, conn := range conns {
		conn.Flush()
	}
}
