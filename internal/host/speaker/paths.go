package speaker

import (
	"errors"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// This file chooses the path to each reflector: through an edge of the host's pod, or direct.
//
// A host in a pod always dials its edges. It dials a reflector itself only while it is not well fed and does not hear
// that reflector in good time (roundtrip.go), so the loss of one or two edges costs the reflectors nothing. A session on a better path
// takes the place of the old one only once it works, so the host is never without a session for the sake of a move.

const (
	// Direct stands in place of an edge's id, for a session that no edge carries.
	Direct = 0

	// quiet is the silence after which a session no longer keeps the host from dialling its reflector.
	// It is also when the host ceases to be well fed, so one that loses its last session dials at once.
	quiet = 2 * liveness.Keepalive
	// edgesFirstAtStart is how long a host that has just started tries only its edges.
	edgesFirstAtStart = 2 * time.Second
	// edgesFirst is how long it does so when a reflector is back in reach, after a restart or a cut.
	// The whole fleet sees that at once, and most edges are about to serve again.
	edgesFirst = 750 * time.Millisecond
	// fallbackGap is the time between a host's direct dials of two reflectors. One session is enough to
	// feed it, so a pod that falls back costs the reflectors about one handshake a host, and not three.
	fallbackGap = 200 * time.Millisecond
	// moveSpread is the time over which well-fed hosts take up a new path to one reflector. Each takes its reflectors in turn.
	moveSpread = time.Second
	// enoughEdges is how many edges let a host do without direct sessions: one for its feed, and a standby.
	enoughEdges = 2
)

var (
	errOtherPath = errors.New("the session has moved to another path")
	errEdgeGone  = errors.New("the edge is no longer one of this host's")
)

// paths is the host's pod, and what it needs in order to time its dials.
type paths struct {
	pod       roster.Pod
	changedAt time.Duration // when the pod's edges last changed; zero if they have not since the start

	edgesFirstUntil map[uint32]time.Duration // by reflector: see ReflectorBack
	fellBackAt      time.Duration            // the last direct dial of a reflector that the host would rather not dial
	overloadedUntil map[uint32]time.Duration // by reflector: see noteLoad
}

// noteLoad takes a reflector's word on whether it is overloaded. If it is, that explains its next silence,
// and a direct session would only give it more work. So the host does not fall back to it for a hold time.
func (p *paths) noteLoad(reflector uint32, overloaded bool, now time.Duration) {
	if !overloaded {
		delete(p.overloadedUntil, reflector)
		return
	}
	if p.overloadedUntil == nil {
		p.overloadedUntil = map[uint32]time.Duration{}
	}
	p.overloadedUntil[reflector] = now + liveness.Hold
}

// HoldPod gives a host that has just started the pod from its disk.
func (s *Speaker) HoldPod(pod roster.Pod) { s.paths.pod = pod }

// Pod returns the newest statement of the host's pod. It has no edges if the host is in none.
func (s *Speaker) Pod() roster.Pod { return s.paths.pod }

// IsNewPod reports whether Receive would take a statement. The caller must then check its signature first.
func (s *Speaker) IsNewPod(pod roster.Pod) bool {
	return pod.Version > s.paths.pod.Version && pod.Hosts.Has(s.self)
}

// SetPod follows a newer statement. An edge that its own pod has lost may be stolen, and is left at once.
// Those of a pod that the host has left serve it until its new sessions work.
func (s *Speaker) SetPod(pod roster.Pod, now time.Duration) {
	if !s.IsNewPod(pod) {
		return
	}
	old := s.paths.pod
	s.paths.pod = pod
	if pod.EdgesDigest() != old.EdgesDigest() {
		s.paths.changedAt = now
	}
	for i, session := range s.sessions {
		if session == nil || session.edge == Direct || s.isListed(i, session.edge) {
			continue
		}
		if _, was := old.EdgeWithID(session.edge); was && pod.Name == old.Name {
			s.endSession(i, errEdgeGone, now)
		} else if session.unlistedAt == 0 {
			session.unlistedAt = now
		}
	}
}

// edgeFor returns the id of the pod's edge for a reflector, or Direct.
func (s *Speaker) edgeFor(reflector int) uint32 {
	e, _ := s.paths.pod.EdgeFor(s.roster.Reflectors[reflector].Name)
	return e.ID
}

func (s *Speaker) isListed(reflector int, edge uint32) bool { return s.edgeFor(reflector) == edge }

// IsFallback reports whether the host dials a reflector itself only when it must. That is so if its pod has an edge for
// that reflector, or has enough for others: a reflector that joins a large fleet is not dialled by every host.
func (s *Speaker) IsFallback(id uint32) bool {
	reflector := s.index(id)
	return reflector != none && s.isFallback(reflector)
}

func (s *Speaker) isFallback(reflector int) bool {
	edges := 0
	for i := range s.sessions {
		if s.edgeFor(i) != Direct {
			edges++
		}
	}
	return edges >= enoughEdges || s.edgeFor(reflector) != Direct
}

// hearsFor returns for how much longer a session counts as working, if nothing more arrives on it.
func (s *Speaker) hearsFor(reflector int, now time.Duration) time.Duration {
	if s.sessions[reflector] == nil {
		return 0
	}
	return s.sessions[reflector].worksFor(now)
}

// DirectWait returns how long to wait before dialling a reflector itself, besides HoldOff.
// Ask again then, or as soon as Fed changes, a session ends, or the pod changes.
func (s *Speaker) DirectWait(id uint32, now time.Duration) time.Duration {
	reflector := s.index(id)
	if reflector == none {
		return quiet
	}
	if !s.isFallback(reflector) {
		return max(s.MoveWait(id, now), s.FirstDialWait(id, now))
	}
	if needless := max(s.feedTrusted(now), s.standbyTrusted(now), s.hearsFor(reflector, now), s.keepsFrameFor(reflector, now)); needless > 0 {
		// A timer that is a little late lets the reflector that the host prefers go first.
		return needless + time.Duration(s.rank(reflector))*5*time.Millisecond
	}
	until := max(s.paths.edgesFirstUntil[id], s.paths.overloadedUntil[id])
	if s.paths.changedAt == 0 && !s.ready {
		until = max(until, edgesFirstAtStart)
	}
	if s.paths.fellBackAt != 0 {
		until = max(until, s.paths.fellBackAt+fallbackGap)
	}
	return max(until-now, 0)
}

// standbyTrusted returns for how much longer a host whose feed has failed can count on another session. It switches at that one's next keepalive.
func (s *Speaker) standbyTrusted(now time.Duration) (longest time.Duration) {
	if !s.ready || s.feed.from == none {
		return 0
	}
	if feed := s.sessions[s.feed.from]; feed.edge == Direct || feed.worksFor(now) > 0 || feed.frameIsLate(now) {
		return 0
	}
	for i, session := range s.sessions {
		if session != nil && s.couldFeed(i, now) {
			longest = max(longest, session.worksFor(now))
		}
	}
	return longest
}

// FallingBack notes that the host is about to dial a reflector for which IsFallback is true.
func (s *Speaker) FallingBack(now time.Duration) { s.paths.fellBackAt = now }

// ReflectorBack notes that a reflector's port takes connections, after an attempt in which it did not.
func (s *Speaker) ReflectorBack(id uint32, now time.Duration) {
	if s.paths.edgesFirstUntil == nil {
		s.paths.edgesFirstUntil = map[uint32]time.Duration{}
	}
	s.paths.edgesFirstUntil[id] = now + edgesFirst
}

// MoveWait returns how long to wait before the first dial on a new path to a reflector. Ask again then, or as soon as Fed turns false.
func (s *Speaker) MoveWait(id uint32, now time.Duration) time.Duration {
	reflector := s.index(id)
	if reflector == none || s.paths.changedAt == 0 {
		return 0
	}
	// The standbys move first, so the feed has one to switch to.
	turn := len(s.sessions) - 1 - s.rank(reflector)
	at := s.paths.changedAt + time.Duration(turn)*moveSpread + moveSpread*time.Duration(s.self%64)/64
	return max(min(at-now, s.feedTrusted(now)), 0)
}

// EdgeWait returns how long to wait before dialling the edge for a reflector. Ask again then, or as soon as Fed changes.
// A host that has fallen back keeps its direct session while its other edges are slow, since this one most likely still is.
func (s *Speaker) EdgeWait(id uint32, now time.Duration) time.Duration {
	if !s.HasSession(id) { // if its edge has just proved slower than the feed's, a direct dial goes first
		return s.keepsFrameFor(s.feed.from, now)
	}
	if s.sessions[s.index(id)].edge != Direct {
		return 0
	}
	direct := s.sessions[s.index(id)]
	wait := direct.worksFor(now)
	if !slices.ContainsFunc(s.sessions, func(other *session) bool { return other != nil && other.isSlow(now) }) {
		wait = min(wait, direct.keepUntil-now)
	}
	return max(wait, 0)
}

// Hears reports whether the host's session with a reflector works, so that no direct one may take its place.
func (s *Speaker) Hears(id uint32, now time.Duration) bool {
	return s.HasSession(id) && s.hearsFor(s.index(id), now) > 0
}

// rank returns a reflector's place in the host's order of preference.
func (s *Speaker) rank(reflector int) int {
	for rank := range s.sessions {
		if s.roster.Preference(uint32(s.self), rank) == reflector {
			return rank
		}
	}
	return 0
}

// HasSession reports whether the host has a session with a reflector. If so,
// give ConnectVia a new connection only once a message has arrived on it.
func (s *Speaker) HasSession(id uint32) bool {
	reflector := s.index(id)
	return reflector != none && s.sessions[reflector] != nil
}

// Uses reports whether a link carries the host's session with a reflector. Receive,
// Arriving and Disconnect are only for such a link, and not for one whose place has been taken.
func (s *Speaker) Uses(id uint32, link wire.Link) bool {
	return s.HasSession(id) && s.sessions[s.index(id)].link == link
}

// ConnectVia is Connect for a connection to the edge that has proved an id, or a Direct one.
// It takes the place of the host's session with that reflector, unless the host has no use for it.
func (s *Speaker) ConnectVia(id, edge uint32, link wire.Link, now time.Duration) {
	reflector := s.index(id)
	switch {
	case reflector == none:
		link.Abort(errUnlisted)
	case edge != Direct && !s.isListed(reflector, edge):
		link.Abort(errEdgeGone)
	case edge == Direct && s.isFallback(reflector) && s.hearsFor(reflector, now) > 0:
		link.Abort(errOtherPath)
	default:
		old := s.sessions[reflector]
		forLateFrame := edge == Direct && old != nil && old.frameDue != 0
		if forLateFrame {
			s.longFrames.directUntil = now + quiet
		}
		if old != nil {
			s.endSession(reflector, errOtherPath, now)
		}
		s.Connect(id, link, now)
		s.sessions[reflector].edge = edge
		if forLateFrame || edge == Direct && s.feed.from != none && s.sessions[s.feed.from].frameIsLate(now) {
			s.sessions[reflector].keepUntil = now + holdDown
		}
	}
}

func (s *Speaker) endSession(reflector int, cause error, now time.Duration) {
	s.sessions[reflector].link.Abort(cause)
	s.Disconnect(s.roster.Reflectors[reflector].ID, now)
}

// reviewPaths ends the sessions through another pod's edges once their time is up, and the direct ones that are no longer needed.
func (s *Speaker) reviewPaths(now time.Duration) {
	throughEdges := 0
	for i, session := range s.sessions {
		switch {
		case session == nil || session.edge == Direct:
		case s.isListed(i, session.edge):
			session.unlistedAt = 0
			if s.couldFeed(i, now) {
				throughEdges++
			}
		case now-session.unlistedAt >= roster.LeaveGrace:
			s.endSession(i, errEdgeGone, now)
		}
	}
	if throughEdges < enoughEdges {
		return
	}
	for i, session := range s.sessions {
		// One that is about to move to its edge is left to do that.
		if session != nil && session.edge == Direct && now >= session.keepUntil && (s.paths.changedAt == 0 || now-s.paths.changedAt >= roster.LeaveGrace) {
			s.endSession(i, errOtherPath, now)
		}
	}
}

// couldFeed reports whether a session would keep the host well fed.
func (s *Speaker) couldFeed(reflector int, now time.Duration) bool {
	said := s.verdicts[reflector]
	session := s.sessions[reflector]
	return session.greeted && session.worksFor(now) > 0 && !session.isSlow(now) && said != nil && said.Informed && said.Complete
}

// FeedEdge returns the name of the edge that carries the feed, if one of the host's pod does.
func (s *Speaker) FeedEdge() string {
	if s.feed.from == none {
		return ""
	}
	e, _ := s.paths.pod.EdgeWithID(s.sessions[s.feed.from].edge)
	return e.Name
}

// SessionsThroughEdges returns how many of the host's sessions an edge carries.
func (s *Speaker) SessionsThroughEdges() (n int) {
	for _, session := range s.sessions {
		if session != nil && session.edge != Direct {
			n++
		}
	}
	return n
}
