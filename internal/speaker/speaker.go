// Package speaker is a host's side of the routing protocol. It holds a session
// with every reflector, announces the host's VMs on each, and takes its feed
// from one. It has no sockets or clocks: it is given messages and the time.
package speaker

import (
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-mobile/perch/internal/fib"
	"github.com/kestrel-mobile/perch/internal/liveness"
	"github.com/kestrel-mobile/perch/internal/roster"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

var errSilent = errors.New("the reflector has gone silent")

// Speaker is one host's protocol state. It is not safe for concurrent use.
type Speaker struct {
	self  route.HostID
	table *fib.Table

	roster   roster.Roster
	sessions []*session // in the order of the roster's reflectors; nil while there is none
	feed     feed
	tickedAt route.Seq // the cursor at the last Tick

	// Who is alive: see belief.go.
	belief       liveness.Belief
	verdicts     []*wire.Verdicts // in the order of the sessions, and they expire with them
	patientUntil time.Duration    // it condemns nobody before this
	judgedAt     time.Duration    // when it last heard a reflector that says who is down
	informedUp   route.HostSet    // up by the word of informed reflectors; nil until one has said who is down

	// A host keeps no routes on disk, so after a start it must not forward until
	// it is past all that it can have known before. That seq is the floor.
	floor route.Seq
	ready bool // never goes back to false

	kernel *kernel // nil if the table itself forwards

	reachedAt time.Duration // the first reflector, while not ready: see holdoff.go
	othersAt  time.Duration // when a host that is ready, and has reached one, may dial the others

	expires uint64 // what every session has been told of the certificate
}

type session struct {
	link    wire.Link
	heard   time.Duration
	greeted bool
	roster  uint64 // the version that the reflector has
	latest  wire.Keepalive
	reached route.Seq // the reflector has shown that it can feed this far
	excuses excuses
	holes   wire.Holes
	// patientUntil is what the Speaker's would be, had this been the first session after a cut.
	patientUntil time.Duration
	// unblindAt leaves the others time to dial, if this may be the first informed reflector for them too.
	unblindAt time.Duration
	held
}

// New returns the speaker of a host that has just started.
func New(self route.HostID, table *fib.Table, members roster.Roster) *Speaker {
	return &Speaker{
		self:     self,
		table:    table,
		roster:   members,
		sessions: make([]*session, len(members.Reflectors)),
		verdicts: make([]*wire.Verdicts, len(members.Reflectors)),
		feed:     feed{from: none},
		floor:    route.MaxSeq,
	}
}

// Ready reports whether the host has caught up since it started.
func (s *Speaker) Ready() bool { return s.ready }

// Connect begins a session with the reflector that has proved this id.
func (s *Speaker) Connect(id uint32, link wire.Link, now time.Duration) {
	reflector := s.index(id)
	if reflector == none {
		link.Abort(errUnlisted)
		return
	}
	fresh := &session{link: link, heard: now}
	s.beginPatience(fresh, now)
	s.sessions[reflector] = fresh
	send(link, &wire.Open{Cursor: s.table.Assigned(), Fleet: uint32(s.table.FleetSize()), Checked: s.table.Checked()})
	if s.kernel != nil {
		s.sessions[reflector].applied = s.kernel.applied
		send(link, s.kernel.ports())
	}
	s.report(s.sessions[reflector])
	if s.expires != 0 {
		send(link, &wire.Expiry{At: s.expires})
	}
}

// SetExpiry has the reflectors know when the host's certificate ends.
func (s *Speaker) SetExpiry(at time.Time) {
	if s.expires == uint64(at.Unix()) {
		return
	}
	s.expires = uint64(at.Unix())
	for _, session := range s.sessions {
		if session != nil {
			send(session.link, &wire.Expiry{At: s.expires})
		}
	}
}

// Disconnect ends the session with a reflector. It removes no route.
func (s *Speaker) Disconnect(id uint32, now time.Duration) {
	reflector := s.index(id)
	if reflector == none {
		return
	}
	ended := s.sessions[reflector]
	s.sessions[reflector], s.verdicts[reflector] = nil, nil
	s.resumePatience(ended, now)
	s.chooseFeed(now)
}

// Receive takes a message from a reflector. An error should end the session.
func (s *Speaker) Receive(id uint32, m wire.Message, now time.Duration) error {
	reflector := s.index(id)
	if reflector == none {
		return errUnlisted
	}
	from := s.sessions[reflector]
	if from == nil {
		return errSilent
	}
	from.heard = now
	switch m := m.(type) {
	case *wire.Update:
		if err := s.table.Apply(m); err != nil {
			return err
		}
		from.reached = max(from.reached, m.To)
		from.excuses.take(m.Excuses)
		if m.Confirm {
			s.confirm(from)
		}
	case *wire.Assign:
		s.table.Assign(m)
		from.greeted = true
		s.reply(from, s.answer(m))
		if m.Greeting {
			s.confirm(from)
		}
	case *wire.Keepalive:
		s.waitForCrowd(from.latest.Wait, m.Wait, now)
		from.latest, from.reached = *m, max(from.reached, m.Cursor)
		s.takeHoles(reflector, m)
		s.floorFromAll()
		s.chooseFeed(now)
		s.believe(reflector, now)
	case *wire.Verdicts:
		s.verdicts[reflector] = m
		s.believe(reflector, now)
	case *wire.Confirmed:
		s.floor = min(s.floor, m.Seq)
	case *wire.Roster:
		if from.roster, from.latest.Current = m.Version, false; m.Version > s.roster.Version {
			s.follow(m.Roster, now)
		}
	default:
		return fmt.Errorf("a host takes no %T", m)
	}
	if !s.ready && from.greeted && s.table.Cursor() >= s.floor {
		s.ready = true
		s.reportToAll()
	}
	return nil
}

// Tick is to be called every liveness.Keepalive.
func (s *Speaker) Tick(now time.Duration) {
	for i, session := range s.sessions {
		if session != nil && now-session.heard >= liveness.Silence {
			session.link.Abort(errSilent)
			s.Disconnect(s.roster.Reflectors[i].ID, now)
		}
	}
	s.belief.Count(s.verdicts)
	s.chooseFeed(now)
	s.reportToAll()
	s.askForOwed()
	s.tickedAt = s.table.Cursor()
	s.table.Unpack()
}

// answer announces the VMs that an Assign placed here, and withdraws the others.
func (s *Speaker) answer(m *wire.Assign) *wire.Announce {
	answer := &wire.Announce{Through: m.Through, Greeting: m.Greeting, Block: m.Block}
	if m.Greeting {
		answer.Routes = s.table.VMs()
		return answer
	}
	for _, a := range m.VMs {
		p := route.Placement{Key: a.Key, Seq: a.Seq, Host: s.self}
		switch {
		case a.Action == wire.Leave || a.Action == wire.Stop:
			answer.Withdrawn = append(answer.Withdrawn, p)
		case a.Action == wire.Run && s.table.Runs(a.Key, a.Seq):
			answer.Routes = append(answer.Routes, p)
		}
	}
	return answer
}

func (s *Speaker) reportToAll() {
	for _, session := range s.sessions {
		if session != nil {
			s.report(session)
		}
	}
}

func (s *Speaker) report(to *session) {
	var p wire.Progress
	switch {
	case s.kernel == nil:
		p = s.progress(to)
	case s.kernel.applied.Ready:
		p = to.applied
	default:
		// The kernel is left alone until the table has caught up, and the feed
		// goes on only while its updates are confirmed.
		p = s.progress(to)
		p.Settled, p.Ready = 0, false
	}
	send(to.link, &p)
	if s.floor == route.MaxSeq {
		send(to.link, &wire.Barrier{})
	}
}

// Sessions returns how many reflectors the host has a session with.
func (s *Speaker) Sessions() (n int) {
	for _, session := range s.sessions {
		if session != nil {
			n++
		}
	}
	return n
}

func send(link wire.Link, m wire.Message) { link.Queue(wire.Encode(m)) }
