package relay

import (
	"maps"
	"time"

	"github.com/kestrel-mobile/perch/internal/rib"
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
)

// snapshots shares one encoded snapshot among all the hosts that need one.
type snapshots struct {
	latest   encoded
	position rib.Position
	madeAt   time.Duration
	underWay map[*hostSession]time.Duration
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
	maps.DeleteFunc(s.underWay, func(_ *hostSession, at time.Duration) bool { return now-at > snapshotLife })
}
