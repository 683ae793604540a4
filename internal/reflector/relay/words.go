package relay

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// wordStands is long enough for a report to leave, and for each wait that it ends to see it.
const wordStands = liveness.Keepalive

// words has the progress on which each host was last heard. A host that is behind stays
// up by saying that it has caught up, so it must not take that back before the control
// servers have acted on it. They are told that word for a moment, whatever follows it.
// It was the host's own, and is no older than a slow link would make it.
type words struct {
	last      []word        // by id; they outlast sessions
	takenBack route.HostSet // the control servers have yet to hear what followed
}

type word struct {
	wire.HostReport
	standsUntil time.Duration
}

func (w *words) of(id route.HostID) *word {
	if missing := int(id) + 1 - len(w.last); missing > 0 {
		w.last = append(w.last, make([]word, missing)...)
	}
	return &w.last[id]
}

// noteWord is for a host that has just been heard.
func (r *Relay) noteWord(h *hostSession) {
	w := r.words.of(h.id)
	if !h.keepsUp || r.laggards.behind(w.Settled, w.Believed) {
		w.standsUntil = r.now + wordStands
	}
	w.HostReport = r.hostReport(h.id)
}

// standingReport is hostReport, unless that takes back a word that must still stand.
func (r *Relay) standingReport(id route.HostID) wire.HostReport {
	report, w := r.hostReport(id), r.words.of(id)
	if r.now < w.standsUntil && r.laggards.behind(report.Settled, report.Believed) {
		r.words.takenBack.Add(id)
		return w.HostReport
	}
	return report
}

func (r *Relay) beatWords() {
	for id := range r.words.takenBack.All() {
		if r.now >= r.words.of(id).standsUntil {
			r.words.takenBack.Remove(id)
			r.noteProgress(id, true)
		}
	}
}
