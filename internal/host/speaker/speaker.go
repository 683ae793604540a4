// Package speaker is a host's side of the routing protocol. It holds a session
// with every reflector, announces the host's VMs on each, and takes its feed
// from one. It has no sockets or clocks: it is given messages and the time.
package speaker

import (
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

var errSilent = errors.New("the reflector has gone silent")

// Speaker is one host's protocol state. It is not safe for concurrent use.
type Speaker struct {
	// Version names this program to the reflectors.
	Version string

	self  route.HostID
	table *fib.Table
	// history says which history the table belongs to. It is never behind the table.
	history lineage.Follower
	saved   route.Checkpoint // see RecallSaved
	cache   cache

	level        level.Level // see Level
	roster       roster.Roster
	paths        paths
	sessions     []*session // in the order of the roster's reflectors; nil while there is none
	feed         feed
	tickedAt     route.Seq // the cursor at the last Tick
	headlessOwed headlessOwed
	overdue      overdue
	longFrames   longFrames

	belief   liveness.Belief
	verdicts []*wire.Verdicts // in the order of the sessions
	lost     lostReports
	judgedAt time.Duration // when it last heard a reflector that says who is down

	// What a host has on disk may be old, so after a start it must not forward until
	// it is past all that it can have known before. That seq is the floor.
	floor route.Seq
	ready bool // never goes back to false

	recalled  route.Seq // see Recall
	startedAt time.Duration

	uninformedTicks int // in a row; see Adrift

	kernel *kernel // nil if the table itself forwards

	reachedAt time.Duration     // the first reflector, while not ready: see holdoff.go
	othersAt  time.Duration     // when a host that is ready, and has reached one, may dial the others
	inLine    bool              // the reflector that was reached first has said that it runs, and is busy
	arrivals  liveness.Arrivals // by the feed's reports

	expires uint64 // what every session has been told of the certificate
}

type session struct {
	link    wire.Link
	edge    uint32         // that carries it, or Direct
	heard   time.Duration  // any bytes
	spoke   time.Duration  // a whole message
	shelved *wire.Verdicts // its report, while a long message keeps a newer one from coming
	greeted bool
	roster  uint64      // the version that the reflector has
	level   level.Level // the cluster's, by this reflector
	latest  wire.Keepalive
	reached route.Seq // the reflector has shown that it can feed this far
	excuses excuses
	summary *wire.Summary // that the cursor has yet to come as far as
	// believed is the number of its verdicts that the table goes by, or zero if they carry no weight.
	believed uint64
	// branches are those of the reflector's history.
	branches route.Branches
	// unlistedAt is when the host left the pod of the session's edge, if it has.
	unlistedAt time.Duration
	// checkpoint is the last that came whole.
	checkpoint route.Checkpoint
	announced  lastAnnouncement
	roundTrip  roundTrip
	unread     bool // the reflector is sent nothing at this tick: see sendKeepalives
	// frameDue is when the long frames that are coming through the session's edge should have ended. It is zero if none is coming.
	frameDue   time.Duration
	frameSince time.Duration // when they began
	frameEnds  time.Duration // when the frame that is coming, by any path, is likely to be whole; zero if that is not known
	bestUntil  time.Duration // the frame is not late before then, since a direct session was no faster
	// keepUntil is the time before which a direct session is not given up for an edge, nor one through an edge for a direct one.
	keepUntil time.Duration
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
	s.sessions[reflector] = &session{link: link, heard: now, spoke: now}
	send(link, &wire.Open{
		Cursor: s.table.Assigned(), Fleet: uint32(s.table.FleetSize()), Waited: s.heldOff(now),
		Holds: s.furthestHeld(), Release: wire.OwnRelease(s.Version),
		PodVersion: s.paths.pod.Version, Edges: s.paths.pod.EdgesDigest(),
	})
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
	if ended := s.sessions[reflector]; ended != nil {
		s.lost.keep(s.verdicts[reflector], ended.heard+liveness.Silence, now)
	}
	s.sessions[reflector], s.verdicts[reflector] = nil, nil
	s.inLine = false
	s.chooseFeed(now)
}

// Arriving notes that a long message from a reflector is still coming in, and is likely to take left more.
// That keeps the session, but not the report: a host that it lists may have died since.
func (s *Speaker) Arriving(id uint32, left, now time.Duration) {
	reflector := s.index(id)
	if reflector == none {
		return
	}
	from := s.sessions[reflector]
	if from == nil || now-from.heard >= liveness.Silence { // as in Receive, the bytes may be old
		return
	}
	from.heard = now
	from.roundTrip.since = now // the echo waits behind that message
	tryAnother := s.longFrames.arriving(from, left, now)
	if now-from.spoke >= liveness.Silence && s.verdicts[reflector] != nil {
		from.shelved, s.verdicts[reflector] = s.verdicts[reflector], nil
	}
	s.compareCopies(now)
	if tryAnother && reflector == s.feed.from {
		s.tryAnotherEdge(now)
	}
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
	if now-from.heard >= liveness.Silence { // this host was frozen, and the message may be old
		s.hangUp(reflector, now)
		return errSilent
	}
	from.heard, from.spoke = now, now
	if from.shelved != nil { // a reflector sends a report only when it changes
		s.verdicts[reflector], from.shelved = from.shelved, nil
	}
	switch m := m.(type) {
	case *wire.Checkpoint:
		from.checkpoint = m.Checkpoint
		return s.history.Accept(m, &from.branches)
	case *wire.Update:
		if m.Advance.Seq != 0 {
			if err := s.history.Advance(m.Advance, from.checkpoint, from.branches); err != nil {
				return err
			}
		}
		if m.Backup && m.From > s.table.Cursor() {
			break
		}
		if m.To.Epoch() > s.table.Cursor().Epoch() { // all routes to headless hosts are pending again
			s.headlessOwed.restart()
		}
		if err := s.apply(m); err != nil {
			return err
		}
		from.reached = max(from.reached, m.To)
		from.excuses.take(m.Excuses)
		s.takeSummaries()
		if s.anyExcuses() { // a VM that has no port cannot be reached the old way either
			s.table.DropPrevious(func(r route.Route) bool { return s.excusedByAny(r.Seq) })
		}
		if from.announced.mayBeLost(m.To, now) || m.Confirm {
			s.confirm(from)
		}
	case *wire.CacheVerdict:
		s.takeCacheVerdict(m, now)
	case *wire.Summary:
		from.summary = m
		s.takeSummaries()
	case *wire.Assign:
		s.table.Assign(m)
		from.greeted = true
		s.reply(from, s.answer(m))
		from.announced.note(m, now)
		if m.Greeting {
			s.confirm(from)
		}
	case *wire.Keepalive:
		from.latest, from.reached = *m, max(from.reached, m.Cursor)
		from.roundTrip.take(m, now)
		s.longFrames.keepalive(from, s.table.Cursor())
		s.paths.noteLoad(id, m.Overloaded, now)
		s.floorFromAll()
		s.chooseFeed(now)
		s.believe(reflector, now)
	case *wire.Verdicts:
		whole, err := m.After(s.verdicts[reflector])
		if err != nil {
			return err
		}
		s.verdicts[reflector] = whole
		if reflector == s.feed.from {
			s.arrivals.Count(whole.Up.Len(), now)
		}
		s.believe(reflector, now)
	case *wire.Confirmed:
		s.floor = min(s.floor, max(m.Seq, s.recalled)) // a leader that has less has gone back
		s.table.DropPreviousUpTo(s.overdue.upTo())
	case *wire.ClusterLevel:
		s.takeLevel(from, m.Level)
	case *wire.Pod:
		s.SetPod(m.Pod, now)
	case *wire.Roster:
		if from.roster, from.latest.Current = m.Version, false; m.Version > s.roster.Version {
			s.follow(m.Roster, now)
		}
	default:
		return fmt.Errorf("a host takes no %T", m)
	}
	if !s.ready && from.greeted && s.caughtUp(now) {
		s.ready = true
		s.table.DropPrevious(func(route.Route) bool { return true }) // it may have been past them before it started
		s.reportToAll()
	}
	return nil
}

// Tick is to be called every liveness.Keepalive.
func (s *Speaker) Tick(now time.Duration) {
	for i, session := range s.sessions {
		if session != nil && now-session.heard >= liveness.Silence {
			s.hangUp(i, now)
		}
	}
	s.compareCopies(now)
	s.reviewPaths(now)
	s.countUninformed()
	s.chooseFeed(now)
	s.sendKeepalives(now)
	s.checkCache()
	s.askForOwed()
	if s.feed.from != none {
		s.headlessOwed.tick(s.table, s.sessions[s.feed.from])
	}
	s.askIfOverdue()
	s.table.Tick()
	s.tickedAt = s.table.Cursor()
	if s.knowsEveryHost(now) {
		s.table.DismissGuests()
		s.table.ForgetHosted()
	}
	if now >= s.rushEnds(standbySpread) {
		s.table.Unpack()
	}
}

func (s *Speaker) hangUp(reflector int, now time.Duration) { s.endSession(reflector, errSilent, now) }

// believe runs only when a reflector whose report counts has just been heard.
// Otherwise a host that is being cut off could be left believing whichever dead
// session happened to last longest.
func (s *Speaker) believe(heard int, now time.Duration) {
	said := s.verdicts[heard]
	if said != nil && said.Complete {
		s.judgedAt = now
	}
	if !liveness.Counts(said, s.verdicts) {
		s.sessions[heard].believed = 0
		return
	}
	s.sessions[heard].believed = said.Number
	s.table.ForgetHearsay()
	s.table.NoteReport(said.Up, said.Headless)
	changed := s.belief.Revise(s.lost.with(s.verdicts, now), now)
	if !changed {
		return
	}
	settled := s.table.Progress().Settled
	if s.table.WasDown(s.belief.Headless()) { // its pongs may now confirm routes that no reflector feeds
		s.headlessOwed.soon()
	}
	s.table.SetUp(s.belief.Up())
	s.table.SetHeadless(s.belief.Headless())
	s.table.SetAbsent(s.belief.Absent())
	if s.table.Progress().Settled > settled { // it waited for a host that is now down, and so may a client
		s.confirm(s.sessions[heard])
	}
}

// answer announces the VMs that an Assign placed here, and withdraws the others.
func (s *Speaker) answer(m *wire.Assign) *wire.Announce {
	answer := &wire.Announce{Through: m.Through, Greeting: m.Greeting, Block: m.Block}
	if m.Greeting {
		answer.Routes = s.table.VMs()
	}
	for _, a := range m.VMs {
		p := route.Placement{Key: a.Key, Seq: a.Seq, Host: s.self}
		switch {
		case a.Action == wire.Leave || a.Action == wire.Stop:
			answer.Withdrawn = append(answer.Withdrawn, p)
		case !m.Greeting && s.table.Runs(a.Key, a.Seq):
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
	case s.kernel.applied.Ready && !s.kernel.unfit:
		p = to.applied
	default:
		// The kernel is left alone until the table has caught up, and the feed
		// goes on only while its updates are confirmed.
		p = s.progress(to)
		p.Settled, p.Ready = 0, false
	}
	p.Spin = to.roundTrip.spin
	send(to.link, &p)
	if s.floor == route.MaxSeq && !s.ready {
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
