package fleet

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// reflectorService gives the fleet's publisher its sockets, its clock, and the
// results of the store. The protocol itself is in package publisher.
type reflectorService struct {
	fleet   *Fleet
	machine *replica.Machine
	barrier func(context.Context) error
	rosters roster.Holder
	logger  *slog.Logger

	// publishing is held from reading the intent to publishing it, so that an older
	// reading never follows a newer one.
	publishing   sync.Mutex
	refusedAsOld sync.Map // the names of the reflectors whose refusal has been logged
}

// ServeReflectors returns when ctx and every session have ended.
func (f *Fleet) ServeReflectors(ctx context.Context, listener net.Listener, local *replica.Replica, rosters roster.Holder, logger *slog.Logger) {
	r := &reflectorService{fleet: f, machine: local.Machine, barrier: local.Barrier, rosters: rosters, logger: logger}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	tasks.Go(func() { r.followIntent(ctx) })
	tasks.Go(func() { wake.OnEach(ctx, r.fleet.snapshotWanted, r.sendSnapshot) })
	tasks.Go(func() { wake.OnEach(ctx, r.fleet.barrierWanted, func() { r.runBarrier(ctx) }) })
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		tasks.Go(func() { r.serveSession(ctx, session.NewConn(conn)) })
	}
}

func (r *reflectorService) serveSession(ctx context.Context, conn *session.Conn) {
	defer context.AfterFunc(ctx, conn.Close)()
	defer r.fleet.Sent.OpenSession()()
	log := r.sessionLogger(conn)
	log.Info("a reflector connected", "reflector", conn.Peer.Name)
	r.publish() // the reflector may have joined the roster a moment ago

	var s *publisher.Session
	r.fleet.Update(func(p *publisher.Publisher) {
		s = p.Add(conn.Peer.Name, conn.Peer.ID, r.fleet.outbox.Link(conn), r.fleet.now())
	})
	defer r.fleet.Update(func(p *publisher.Publisher) { p.Remove(s) })
	members, _ := r.rosters.Roster()
	limitReflector(conn, members.Reflectors.Has(conn.Peer.Name, conn.Peer.ID), func(mib int) {
		r.fleet.Update(func(*publisher.Publisher) { s.Expect(mib, r.fleet.now()) })
	})
	for {
		m, err := conn.Receive()
		if err != nil {
			conn.Abort(err)
			if ctx.Err() == nil {
				log.Info("lost a reflector", "reflector", conn.Peer.Name, "err", err)
			}
			return
		}
		r.fleet.Update(func(p *publisher.Publisher) { p.Receive(s, m, r.fleet.now()) })
	}
}

// sessionLogger keeps a reflector that is too old, and dials ten times a second, to one line of the log.
func (r *reflectorService) sessionLogger(conn *session.Conn) *slog.Logger {
	refusal := wire.CanFollow(conn, r.machine.Level())
	if refusal == nil {
		r.refusedAsOld.Delete(conn.Peer.Name)
		return r.logger
	}
	if _, logged := r.refusedAsOld.LoadOrStore(conn.Peer.Name, true); !logged {
		r.logger.Warn("refused a reflector", "reflector", conn.Peer.Name, "err", refusal)
	}
	return slog.New(slog.DiscardHandler)
}

// followIntent publishes each change as soon as it is applied, and runs the publisher's timer.
func (r *reflectorService) followIntent(ctx context.Context) {
	ticker := time.NewTicker(wire.ControlKeepalive)
	defer ticker.Stop()
	for {
		changed := r.machine.NextChange()
		r.publish()
		select {
		case <-changed:
		case <-ticker.C:
			r.fleet.Update(func(p *publisher.Publisher) { p.Tick(r.fleet.now()) })
		case <-ctx.Done():
			return
		}
	}
}

func (r *reflectorService) publish() {
	r.publishing.Lock()
	defer r.publishing.Unlock()
	history := r.machine.PublishedHistory()
	members, _ := r.rosters.Roster()
	r.fleet.Update(func(p *publisher.Publisher) { p.Publish(history, members) })
}

func (r *reflectorService) sendSnapshot() {
	var wanted bool
	r.fleet.Update(func(p *publisher.Publisher) { wanted = p.WantsImage() })
	if !wanted { // the last image has served them
		return
	}
	image := publisher.EncodeImage(r.machine.PublishedSnapshot().Image())
	r.publish()
	r.fleet.Update(func(p *publisher.Publisher) { p.SendImage(image) })
}

func (r *reflectorService) runBarrier(ctx context.Context) {
	var taken publisher.Barriers
	r.fleet.Update(func(p *publisher.Publisher) { taken = p.TakeBarriers() })
	if len(taken) == 0 {
		return
	}
	// The store has its own limit. With a shorter one, slow disks that still save writes would let no host get ready.
	err := r.barrier(ctx)
	if err != nil {
		return
	}
	r.publish()
	r.fleet.Update(func(p *publisher.Publisher) { p.Confirm(taken) })
}
