// Package relay is a reflector's side of the routing protocol. It follows the
// intent (control.go), passes assignments to hosts and takes their
// announcements (hosts.go), reflects those to its peers (peers.go), and feeds
// the routes to every host (feed.go), at the pace of that host's path (paths.go).
//
// It has no sockets or clocks: it is given messages and the time.
package relay

import (
	"errors"
	"iter"
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/relay/pace"
	"github.com/kestrel-mobile/perch/internal/reflector/relay/progress"
	"github.com/kestrel-mobile/perch/internal/reflector/relay/upstream"
	"github.com/kestrel-mobile/perch/internal/reflector/rib"
)

const (
	// beat is how often the relay looks at its timers, and tells its peers that it runs.
	beat = pace.Interval
	// longestStep is the most that the running clock moves at once. Beyond it
	// the reflector was not running, and others' silence means nothing.
	longestStep = 4 * beat
)

var (
	errSilent    = errors.New("silent for too long")
	errReplaced  = errors.New("a newer session has taken its place")
	errDismissed = errors.New("the reflector has been removed from the cluster")
	errWoke      = errors.New("the reflector was frozen, and starts afresh")
)

// Config describes a reflector.
type Config struct {
	ID         uint32
	Version    string // of this program
	Seed       uint64 // random, and new with each start
	Logger     *slog.Logger
	Expires    func() time.Time    // when its certificate ends; may be nil
	Roster     roster.Roster       // the newest that the relay has heard of
	SaveRoster func(roster.Roster) // is told of each newer one; it must neither wait nor call back
	Pods       roster.Pods         // from its disk
	SavePods   func(roster.Pods)   // is as SaveRoster, and may be nil
	// VerifyRoster checks the signature of a roster. It is nil where nodes have no keys, as in the simulator.
	VerifyRoster func(roster.Roster) error
	// Sign signs a wire.SignedAssign or wire.SignedHost with the reflector's key. It is nil in the same places.
	Sign         func(statement []byte) (certificate, signature []byte)
	ShortGap     route.Seq     // replaces the default, so that a short simulated history gets spans too
	AlwaysReload bool          // from a newer image, so that a short simulated history has reflectors start over too
	PacePerHost  time.Duration // replaces the default, where each simulated host stands for several

	// SaveCheckpoint, if not nil, is given the latest checkpoint once a second, and whenever a host id has been
	// issued. It must neither wait nor call back. Checkpoint is the last that it saved.
	SaveCheckpoint func(route.Checkpoint)
	Checkpoint     route.Checkpoint
	// SaveSummary, if not nil, is given each summary for the next start. It must neither wait nor call back. Summary is one that it saved.
	SaveSummary func(SavedSummary)
	Summary     SavedSummary
	// SaveGroups and Groups are the same for rib.LastGroups.
	SaveGroups func(*wire.Image)
	Groups     *wire.Image
	// SaveTold and Told are the same for what restores have been told.
	SaveTold func([]ToldPage)
	Told     []ToldPage
	// SaveLevel, if not nil, is told the cluster's level whenever there is news of it. It must neither wait nor call back.
	SaveLevel func(level.Level)
	// ExpectFallbacks, if not nil, is told how many hosts have lost their edges for this reflector. It must neither wait nor call back.
	ExpectFallbacks func(hosts int)
}

// Relay is one reflector's protocol state. It is not safe for concurrent use.
type Relay struct {
	Config
	Counters Counters

	wall       time.Duration // the caller's clock, as last seen
	now        time.Duration // the running clock, which all other times here are on
	wokeAt     time.Duration // when the last freeze ended; zero if there has been none
	wokeAtWall time.Duration // the same by the caller's clock
	lag        time.Duration // see SetLag
	// readUntil is the running time up to which all input from hosts has been
	// received. A host has been silent from its last message until then, not until now.
	readUntil time.Duration

	rib         *rib.RIB // nil until a control server has sent an image
	history     history
	barriers    upstream.Barriers
	judge       *liveness.Judge
	verdicts    verdicts
	pings       pings
	pods        pods
	rosterFrame []byte
	level       wire.ClusterLevel // zero until a control server has told it
	levelFrame  []byte

	hosts    []*hostSession // by id; nil where there is none
	lobby    lobby
	peers    []*peerSession
	controls []*controlSession
	paths    *paths

	triage      triage
	feed        feed
	standby     standby
	peerWatch   peerWatch
	backup      backup
	handshakes  handshakeQueue
	overload    overload
	fleetStart  fleetStart
	laggards    progress.Laggards
	unreported  progress.Unreported
	heldReports heldReports
	excuses     excuses
	freight     freight
	reflection  reflection
	summaries   summaries
	lastGroups  lastGroups
	upward      upward
	queries     queries
	nextBeat    time.Duration

	toldPages []ToldPage // oldest first
}

// Counters count routes, once for each receiver, and faults.
type Counters struct {
	Intent, Assigned, Announced, Withdrawn, Reflected, Fed, Snapshot uint64

	Updates       uint64 // messages that carried the feed
	BackupUpdates uint64 // messages that carried it to the hosts of a stalled peer
	Detoured      uint64 // messages taken from peers through a control server
	Pings         uint64 // that hosts were asked to send
	Forged        uint64 // announcements that the intent contradicts
	Sessions      uint64 // that hosts have opened
	Strangers     uint64 // sessions refused, as the intent lacks their hosts
	Repairs       uint64 // tables found to differ, and sent a snapshot
}

// Session is the relay's state for one connection.
type Session interface {
	receive(r *Relay, m wire.Message) error
	end(r *Relay)
	common() *conn
}

// conn is what every kind of session has.
type conn struct {
	link   wire.Link
	heard  time.Duration
	closed bool

	hasUnread func() bool   // see SetUnread; may be nil
	unreadAt  time.Duration // when that was last found true
}

// silent reports whether a server has sent nothing for too long. Bytes that are
// waiting to be read show that the delay is the reflector's own.
func (c *conn) silent(now time.Duration) bool {
	quiet := now - max(c.heard, c.unreadAt)
	if quiet >= wire.ControlSilence/2 && c.hasUnread != nil && c.hasUnread() {
		c.unreadAt = now
		return false
	}
	return quiet >= wire.ControlSilence
}

func (c *conn) common() *conn       { return c }
func (c *conn) send(m wire.Message) { c.link.Queue(wire.Encode(m)) }

// New returns the relay of a reflector that has just started.
func New(config Config, now time.Duration) *Relay {
	r := &Relay{Config: config, wall: now, reflection: newReflection(config.Seed), excuses: newExcuses(), upward: newUpward()}
	r.rosterFrame = wire.Encode(&wire.Roster{Roster: config.Roster})
	r.history = newHistory(config)
	r.barriers = upstream.NewBarriers()
	r.toldPages = config.Told
	if config.Groups != nil {
		r.lastGroups.recalled = rib.OfLastGroups(config.Groups)
		r.Groups = nil
	}
	r.summaries = newSummaries(config.Summary)
	r.unreported = progress.NewUnreported()
	r.paths = newPaths(config.PacePerHost)
	r.takePods(config.Pods)
	r.verdicts.set(&wire.Verdicts{}, liveness.LoneWord{})
	r.judge = liveness.NewJudge(r.now)
	r.pings.scheduler = liveness.NewPingScheduler(config.Seed)
	r.pings.scheduler.PodOf = r.podOf
	r.pings.lacking = map[route.HostID]lacking{}
	r.pings.cursors = map[route.HostID]route.Seq{}
	r.pings.vouchers = map[route.HostID]voucher{}
	r.pings.carried = map[route.HostID]carried{}
	r.pings.groups = map[route.HostID]*groupsTransfer{}
	r.pings.renewals = map[route.HostID]renewal{}
	r.pings.pages = map[route.HostID]route.Seq{}
	return r
}

// Receive takes a session's next message. One that breaks the protocol ends
// that session, and nothing else.
func (r *Relay) Receive(s Session, m wire.Message, now time.Duration) {
	if r.advance(now); s.common().closed {
		return
	}
	s.common().heard = r.now
	if err := s.receive(r, m); err != nil {
		r.Logger.Warn("ended a session that broke the protocol", "error", err)
		r.abort(s, err)
	}
}

// Disconnect forgets a session whose connection has ended.
func (r *Relay) Disconnect(s Session) {
	if c := s.common(); !c.closed {
		c.closed = true
		s.end(r)
	}
}

func (r *Relay) abort(s Session, cause error) {
	s.common().link.Abort(cause)
	r.Disconnect(s)
}

// Due returns when Tick should next be called. Any other call may bring that forward.
func (r *Relay) Due() time.Duration {
	return min(r.nextBeat, r.feedDue(), r.peerWatch.due(), r.unreported.Due()) - r.now + r.wall
}

// Tick does whatever is due.
func (r *Relay) Tick(now time.Duration) {
	r.advance(now)
	r.readUntil = max(r.readUntil, r.now-r.lag)
	r.overload.note(r.lag, r.now)
	r.paths.measureQueues(r.readUntil)
	if r.now >= r.nextBeat {
		r.nextBeat = r.now + beat
		r.triageHosts()
		r.noteSilences()
		r.dropSilent()
		r.pings.survey(r.triage.steady, r.eachUnsteady, r.rib, r.readUntil)
		r.passVerdicts()
		r.awaitStartingHosts()
		r.pings.scheduler.Rush = r.now < r.handshakes.until
		r.Counters.Pings += r.pings.send(&r.judge.Reachability, r.hosts, r.addStatements, r.now)
		r.beatHosts()
		r.beatLobby()
		r.beatExcuses()
		r.beatLaggards()
		r.releaseHeldReports()
		r.beatPeers()
		r.beatControls()
		r.beatPods()
		r.beatVouches()
		r.beatLastGroups()
		r.history.report(r.toControls, r.current(), r.readUntil)
		r.history.saveIfDue(r.now)
		r.paths.adjustRounds(r.intent(), len(r.hosts), r.now)
		r.beatSnapshots()
		r.feed.spans.Expire(r.feed.end.Cursor, r.now)
		r.expireFreight()
	}
	if r.now >= r.peerWatch.due() {
		r.watchPeers()
	}
	r.runFeed()
	r.report()
}

// advance moves the running clock. After a long freeze the sockets hold old
// words, perhaps of the dead, so the relay hangs up and listens anew.
func (r *Relay) advance(wall time.Duration) {
	step := max(0, wall-r.wall)
	r.wall, r.now = r.wall+step, r.now+min(step, longestStep)
	if step >= liveness.Silence {
		r.Logger.Warn("woke from a freeze", "after", step)
		r.eachSession(func(s Session) { r.abort(s, errWoke) })
		r.wokeAt = r.now
		r.wokeAtWall = r.wall
		if r.rib != nil {
			r.restartFeed() // the hosts have yet to confirm what came meanwhile
		}
		r.judge = liveness.NewJudge(r.now)
		r.verdicts.set(&wire.Verdicts{}, liveness.LoneWord{})
	} else if step > longestStep {
		r.judge.Stalled(step-longestStep, r.now)
		r.overload.note(step, r.now)
	}
}

// SetLag says that input from hosts which arrived up to this long before the next
// Tick may be unread. That much of their silence is the reflector's own delay.
func (r *Relay) SetLag(lag time.Duration) { r.lag = lag }

// SetUnread gives a control server's or a peer's session a way to tell whether bytes have arrived
// that have not been read yet, as while the session's reader decodes an image.
func (r *Relay) SetUnread(s Session, hasUnread func() bool) { s.common().hasUnread = hasUnread }

// WokeAt returns the caller's time at which the last freeze ended, or zero.
func (r *Relay) WokeAt() time.Duration { return r.wokeAtWall }

func (r *Relay) dropSilent() {
	r.eachServer(func(s Session) {
		if s.common().silent(r.now) {
			r.abort(s, errSilent)
		}
	})
	for _, hosts := range []iter.Seq[*hostSession]{r.eachWaiting, r.eachUnsteady} {
		for h := range hosts {
			if r.readUntil-h.heard >= liveness.Silence {
				r.abort(h, errSilent)
			}
		}
	}
}

// eachServer is eachSession for control servers and peers.
func (r *Relay) eachServer(do func(Session)) {
	for _, c := range slices.Clone(r.controls) {
		do(c)
	}
	for _, p := range slices.Clone(r.peers) {
		do(p)
	}
}

// eachSession may be given a function that ends the session.
func (r *Relay) eachSession(do func(Session)) {
	r.eachServer(do)
	for h := range r.eachWaiting {
		do(h)
	}
	for h := range r.eachHost {
		do(h)
	}
}

// Status is a reflector's state, for its metrics.
type Status struct {
	Level                             level.Level
	Intent, Cursor                    route.Seq
	Hosts, Fed, Peers, Controls, Owed int
	Sound                             bool
	Current                           bool // it feeds, and has all that a leader had when it started
	Judging                           bool // it has been sound for long enough to say who is down
	Pace                              time.Duration
}

// ControlIDs returns the control servers that the relay has sessions with.
func (r *Relay) ControlIDs() (ids []uint32) {
	for _, c := range r.controls {
		ids = append(ids, c.id)
	}
	return ids
}

// Status returns the relay's state.
func (r *Relay) Status() Status {
	s := Status{Level: r.Level(), Peers: len(r.peers), Controls: len(r.controls), Sound: r.verdicts.Sound, Pace: r.pace()}
	if r.rib != nil {
		s.Intent, s.Cursor, s.Owed = r.rib.Intent(), r.rib.Cursor(), r.rib.Owed()
		s.Current, s.Judging = r.feed.warm && r.current(), r.verdicts.Complete
	}
	for h := range r.eachHost {
		if s.Hosts++; h.subscribed {
			s.Fed++
		}
	}
	return s
}
