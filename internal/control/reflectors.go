package control

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/intent"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/session"
	"github.com/kestrel-mobile/perch/internal/wire"
)

const (
	changesPerFrame = 4096
	// maxBacklog is how many unsent bytes make the stream wait. The changes stay
	// in the history meanwhile, so a slow reflector costs no memory.
	maxBacklog = 4 << 20
	// barrierLimit is short, as the reflector asks again anyway.
	barrierLimit = time.Second
)

var errUnlisted = errors.New("it is not in the roster")

// A reflectorSession streams the intent to one reflector. Its messages and their
// order are described in wire/control.go.
type reflectorSession struct {
	*server
	conn     *session.Conn
	barriers chan uint64 // ids that wait for an answer

	// streaming is held while changes are queued, so that they stay in order.
	streaming sync.Mutex
	sent      route.Seq // the reflector has, or has been sent, every change up to this one
	imageDue  bool
	roster    uint64 // the version that it has been sent

	queries queries
}

func (s *server) acceptReflectors(ctx context.Context, listener net.Listener) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		r := &reflectorSession{server: s, conn: session.NewConn(conn), barriers: make(chan uint64, 1024)}
		sessions.Go(func() {
			err := r.run(ctx)
			r.conn.Abort(err)
			if ctx.Err() == nil {
				s.cfg.Logger.Info("lost a reflector", "reflector", r.conn.Peer.Name, "err", err)
			}
		})
	}
}

// run serves the session, and returns why it ended.
func (r *reflectorSession) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	defer context.AfterFunc(ctx, r.conn.Close)()
	silence := time.AfterFunc(wire.ControlSilence, func() { r.conn.Abort(errors.New("it fell silent")) })
	defer silence.Stop()

	first, err := r.conn.Receive()
	if err != nil {
		return err
	}
	open, ok := first.(*wire.Open)
	if !ok {
		return fmt.Errorf("a session must begin with Open, not %T", first)
	}
	if !r.sendRoster() {
		return errUnlisted
	}
	r.cfg.Logger.Info("a reflector connected", "reflector", r.conn.Peer.Name, "cursor", open.Cursor)
	r.sent, r.imageDue = open.Cursor, open.Cursor == 0
	r.fleet.join(r)
	defer r.fleet.leave(r)
	tasks.Go(func() { r.stream(ctx) })
	tasks.Go(func() { r.confirm(ctx) })

	for {
		m, err := r.conn.Receive()
		if err != nil {
			return err
		}
		silence.Reset(wire.ControlSilence)
		switch m := m.(type) {
		case *wire.Keepalive:
		case *wire.Verdicts:
			r.fleet.judge(r, m)
		case *wire.Report:
			r.fleet.report(r, m)
		case *wire.Answer:
			r.queries.answer(m)
		case *wire.Barrier:
			select {
			case r.barriers <- m.ID:
			default: // it will be repeated
			}
		default:
			return fmt.Errorf("a reflector may not send %T", m)
		}
	}
}

// stream sends each change as soon as it is applied, and keepalives.
func (r *reflectorSession) stream(ctx context.Context) {
	keepalive := time.NewTicker(wire.ControlKeepalive)
	defer keepalive.Stop()
	defer r.outlet.open()()
	for {
		changed := r.machine.nextChange()
		sent := r.catchUp()
		r.outlet.reach(sent)
		select {
		case <-changed:
		case <-keepalive.C:
			seq := r.machine.seq()
			r.conn.Send(&wire.Keepalive{Cursor: min(sent, seq), Intent: seq})
		case <-ctx.Done():
			return
		}
	}
}

// catchUp sends what the reflector lacks, unless it is slow to read, and
// returns how far it has been sent.
func (r *reflectorSession) catchUp() route.Seq {
	r.streaming.Lock()
	defer r.streaming.Unlock()
	for r.sendRoster() && r.conn.Backlog() < maxBacklog {
		var changes []route.Change
		var kept bool
		r.machine.read(func(s *intent.State) { changes, kept = s.Since(r.sent, changesPerFrame) })
		var image *wire.Image
		if r.imageDue || !kept {
			image = r.machine.snapshot().Image()
		}
		if !r.sendRoster() {
			return 0
		}
		if image != nil {
			r.sent, r.imageDue = image.Seq, false
			r.conn.Send(image)
			r.meters.imagesSent.Inc()
			continue
		}
		if len(changes) == 0 {
			break
		}
		r.sent = changes[len(changes)-1].Seq
		r.conn.Send(&wire.Changes{Changes: changes})
		r.meters.changesSent.Add(len(changes))
	}
	return r.sent
}

// sendRoster brings the reflector's roster up to date, and reports whether the
// reflector is in it. It comes between reading changes and sending them, so that
// one that is removed gets nothing from after that: a host's floor rests on it.
func (r *reflectorSession) sendRoster() bool {
	members, _ := r.cfg.Node.Roster()
	if members.Version != r.roster {
		r.roster = members.Version
		r.conn.Send(&wire.Roster{Roster: members})
	}
	listed := members.Reflectors.Has(r.conn.Peer.Name, r.conn.Peer.ID)
	if !listed {
		r.conn.Abort(members.Lacks(r.conn.Peer.Name))
	}
	return listed
}

// confirm answers barriers: all that wait, by one round through the store.
func (r *reflectorSession) confirm(ctx context.Context) {
	for {
		var ids []uint64
		select {
		case id := <-r.barriers:
			ids = append(ids, id)
		case <-ctx.Done():
			return
		}
		for range len(r.barriers) {
			ids = append(ids, <-r.barriers)
		}
		attempt, cancel := context.WithTimeout(ctx, barrierLimit)
		err := r.barrier(attempt)
		cancel()
		// The answer must follow the changes that it covers.
		if seq := r.machine.seq(); err == nil && r.catchUp() >= seq {
			for _, id := range ids {
				r.conn.Queue(wire.Encode(&wire.Confirmed{ID: id, Seq: seq}))
			}
			r.conn.Flush()
		}
	}
}

func (r *reflectorSession) name() string        { return r.conn.Peer.Name }
func (r *reflectorSession) send(m wire.Message) { r.conn.Send(m) }
