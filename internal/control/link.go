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

// A link is a reflector's session with this server. Its messages and their
// order are described in wire/control.go.
type link struct {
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
	var links sync.WaitGroup
	defer links.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		l := &link{server: s, conn: session.NewConn(conn), barriers: make(chan uint64, 1024)}
		links.Go(func() {
			err := l.run(ctx)
			l.conn.Abort(err)
			if ctx.Err() == nil {
				s.cfg.Logger.Info("lost a reflector", "reflector", l.conn.Peer.Name, "err", err)
			}
		})
	}
}

// run serves the session, and returns why it ended.
func (l *link) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	defer context.AfterFunc(ctx, l.conn.Close)()
	silence := time.AfterFunc(wire.ControlSilence, func() { l.conn.Abort(errors.New("it fell silent")) })
	defer silence.Stop()

	first, err := l.conn.Receive()
	if err != nil {
		return err
	}
	open, ok := first.(*wire.Open)
	if !ok {
		return fmt.Errorf("a session must begin with Open, not %T", first)
	}
	if !l.sendRoster() {
		return errUnlisted
	}
	l.cfg.Logger.Info("a reflector connected", "reflector", l.conn.Peer.Name, "cursor", open.Cursor)
	l.sent, l.imageDue = open.Cursor, open.Cursor == 0
	l.fleet.join(l)
	defer l.fleet.leave(l)
	tasks.Go(func() { l.stream(ctx) })
	tasks.Go(func() { l.confirm(ctx) })

	for {
		m, err := l.conn.Receive()
		if err != nil {
			return err
		}
		silence.Reset(wire.ControlSilence)
		switch m := m.(type) {
		case *wire.Keepalive:
		case *wire.Verdicts:
			l.fleet.judge(l, m)
		case *wire.Report:
			l.fleet.report(l, m)
		case *wire.Answer:
			l.queries.answer(m)
		case *wire.Barrier:
			select {
			case l.barriers <- m.ID:
			default: // it will be repeated
			}
		default:
			return fmt.Errorf("a reflector may not send %T", m)
		}
	}
}

// stream sends each change as soon as it is applied, and keepalives.
func (l *link) stream(ctx context.Context) {
	keepalive := time.NewTicker(wire.ControlKeepalive)
	defer keepalive.Stop()
	defer l.outlet.open()()
	for {
		changed := l.machine.nextChange()
		sent := l.catchUp()
		l.outlet.reach(sent)
		select {
		case <-changed:
		case <-keepalive.C:
			seq := l.machine.seq()
			l.conn.Send(&wire.Keepalive{Cursor: min(sent, seq), Intent: seq})
		case <-ctx.Done():
			return
		}
	}
}

// catchUp sends what the reflector lacks, unless it is slow to read, and
// returns how far it has been sent.
func (l *link) catchUp() route.Seq {
	l.streaming.Lock()
	defer l.streaming.Unlock()
	for l.sendRoster() && l.conn.Backlog() < maxBacklog {
		var changes []route.Change
		var kept bool
		l.machine.read(func(s *intent.State) { changes, kept = s.Since(l.sent, changesPerFrame) })
		var image *wire.Image
		if l.imageDue || !kept {
			image = l.machine.snapshot().Image()
		}
		if !l.sendRoster() {
			return 0
		}
		if image != nil {
			l.sent, l.imageDue = image.Seq, false
			l.conn.Send(image)
			l.meters.imagesSent.Inc()
			continue
		}
		if len(changes) == 0 {
			break
		}
		l.sent = changes[len(changes)-1].Seq
		l.conn.Send(&wire.Changes{Changes: changes})
		l.meters.changesSent.Add(len(changes))
	}
	return l.sent
}

// sendRoster brings the reflector's roster up to date, and reports whether the
// reflector is in it. It comes between reading changes and sending them, so that
// one that is removed gets nothing from after that: a host's floor rests on it.
func (l *link) sendRoster() bool {
	members, _ := l.cfg.Node.Roster()
	if members.Version != l.roster {
		l.roster = members.Version
		l.conn.Send(&wire.Roster{Roster: members})
	}
	listed := members.Reflectors.Has(l.conn.Peer.Name, l.conn.Peer.ID)
	if !listed {
		l.conn.Abort(members.Lacks(l.conn.Peer.Name))
	}
	return listed
}

// confirm answers barriers: all that wait, by one round through the store.
func (l *link) confirm(ctx context.Context) {
	for {
		var ids []uint64
		select {
		case id := <-l.barriers:
			ids = append(ids, id)
		case <-ctx.Done():
			return
		}
		for range len(l.barriers) {
			ids = append(ids, <-l.barriers)
		}
		attempt, cancel := context.WithTimeout(ctx, barrierLimit)
		err := l.barrier(attempt)
		cancel()
		// The answer must follow the changes that it covers.
		if seq := l.machine.seq(); err == nil && l.catchUp() >= seq {
			for _, id := range ids {
				l.conn.Queue(wire.Encode(&wire.Confirmed{ID: id, Seq: seq}))
			}
			l.conn.Flush()
		}
	}
}

func (l *link) name() string        { return l.conn.Peer.Name }
func (l *link) send(m wire.Message) { l.conn.Send(m) }
