package relay

import (
	"maps"
	"time"

	"github.com/kestrel-mobile/perch/internal/rib"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

const (
	// backlogLimit is how many unsent bytes make a session too slow for more.
	backlogLimit = 16 << 10
	// snapshotLife is how long one encoding serves, and how long one host may
	// keep others waiting.
	snapshotLife = time.Second
	// snapshotsAtOnce keeps a whole fleet that starts together from all
	// getting theirs late, and timing out.
	snapshotsAtOnce = 128
	// repairInterval spaces the snapshots for a host whose table stays wrong.
	repairInterval = 10 * time.Second
	// A host that lacks more than longGap changes gets them from the multiple of
	// longStep below its cursor, so that hosts which were cut off together share one update.
	longGap  = 8192
	longStep = 1024
)

// snapshots shares one encoded snapshot among all the hosts that need one.
type snapshots struct {
	latest   encoded
	position rib.Position
	madeAt   time.Duration
	underWay map[*hostSession]time.Duration

	long map[route.Seq]longUpdate // by the cursor that it starts from
}

type longUpdate struct {
	encoded
	position rib.Position
	madeAt   time.Duration
}

// sendLong takes a host most of the way over a long gap. To walk the history for
// each of a thousand such hosts would hold the relay up for seconds.
func (r *Relay) sendLong(h *hostSession) {
	s, from := &r.feed.snapshots, r.rib.Resume(h.position.Cursor/longStep*longStep)
	if !r.rib.Reaches(from) {
		from.Cursor = h.position.Cursor
	}
	u := s.long[from.Cursor]
	if u.position.Cursor <= h.position.Cursor || !r.rib.Reaches(u.position) {
		m := r.rib.Since(from)
		u = longUpdate{encoded{wire.Encode(m), m.Routes.Len()}, r.rib.End(), r.now}
		if s.long == nil {
			s.long = map[route.Seq]longUpdate{}
		}
		s.long[from.Cursor] = u
	}
	h.link.Queue(u.frame)
	r.Counters.Fed += uint64(u.routes)
	h.position, h.resuming = u.position, true
}

// sendSnapshot reports whether it was the host's turn.
func (r *Relay) sendSnapshot(h *hostSession) bool {
	s := &r.feed.snapshots
	if len(s.underWay) >= snapshotsAtOnce {
		r.startRound()
		return false
	}
	if s.latest.frame == nil || s.position.Cursor < h.position.Cursor || !r.rib.Reaches(s.position) {
		m := r.rib.Snapshot()
		s.latest, s.position, s.madeAt = encoded{wire.Encode(m), m.Routes.Len() + len(m.Hosts)}, r.rib.End(), r.now
	}
	if s.underWay == nil {
		s.underWay = map[*hostSession]time.Duration{}
	}
	s.underWay[h] = r.now
	h.link.Queue(s.latest.frame)
	r.Counters.Snapshot += uint64(s.latest.routes)
	h.position, h.wantSnapshot, h.resuming = s.position, false, true
	return true
}

func (s *snapshots) done(h *hostSession) { delete(s.underWay, h) }

func (s *snapshots) expire(now time.Duration) {
	if now-s.madeAt > snapshotLife {
		s.latest = encoded{}
	}
	maps.DeleteFunc(s.long, func(_ route.Seq, u longUpdate) bool { return now-u.madeAt > snapshotLife })
	maps.DeleteFunc(s.underWay, func(_ *hostSession, at time.Duration) bool { return now-at > snapshotLife })
}
