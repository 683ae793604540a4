package relay

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/rib"
)

const (
	// shortGap is the most changes that are encoded for one position alone.
	shortGap = 256
	// A span may start this fraction of a host's gap below its cursor.
	spanOverlap = 16
	spanLife    = time.Second
)

// A span is a long stretch of the history, encoded once for every host that is
// about that far behind. Hosts skip what is below their cursors, so the fit need
// not be exact. Without spans, the work of catching a fleet up would grow with
// its backlog times its size, just when the reflector has least time to spare.
type span struct {
	encoded
	from   route.Seq
	to     rib.Position
	madeAt time.Duration
}

// sendSpan takes a host at least half of the way to the end of the feed, and
// returns the bytes that took.
func (r *Relay) sendSpan(h *hostSession) int {
	f, cursor := &r.feed, h.position.Cursor
	gap := f.end.Cursor - cursor
	i := len(f.spans) - 1
	for ; i >= 0; i-- {
		if s := &f.spans[i]; s.from <= cursor && cursor-s.from <= gap/spanOverlap && s.to.Cursor >= cursor+gap/2 {
			break
		}
	}
	if i < 0 {
		from := r.rib.Resume(cursor - min(cursor, gap/spanOverlap/2))
		if !r.rib.Reaches(from) {
			from.Cursor = cursor
		}
		m := r.rib.Since(from)
		i, f.spans = len(f.spans), append(f.spans, span{encoded{wire.Encode(m), m.Routes.Len()}, from.Cursor, f.end, r.now})
	}
	h.link.Queue(f.spans[i].frame)
	r.Counters.Fed += uint64(f.spans[i].routes)
	h.position = h.position.Then(f.spans[i].to)
	return len(f.spans[i].frame)
}

func (r *Relay) expireSpans() {
	r.feed.spans = slices.DeleteFunc(r.feed.spans, func(s span) bool { return r.now-s.madeAt > spanLife })
}
