package relay

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/liveness"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

const (
	// feedSlack is how long, beyond two rounds, a healthy feed may need for a
	// route that this reflector has published.
	feedSlack = beat
	// cursorSlack is the same for a cursor that no route comes with, which a
	// feed brings only with its next keepalive.
	cursorSlack = 2 * liveness.Keepalive
	// When a peer falls behind, hosts are told this often, and for this long.
	alertInterval = 2 * beat
	alertLength   = liveness.Keepalive
)

// standby is how a reflector lets the hosts of a stalled peer know. For each of
// thousands of hosts to watch its feed closely would cost more than the feed, so
// the reflectors watch each other, and speak up early only when one falls behind.
type standby struct {
	past    []milestone // one for each recent beat, oldest first
	due     route.Seq
	alertAt time.Duration
}

type milestone struct {
	at          time.Duration
	cursor, fed route.Seq
}

// beatHosts sends the keepalives that are due.
func (r *Relay) beatHosts() {
	r.reckonDue()
	alert := r.peerIsBehind() && r.now >= r.standby.alertAt
	if alert {
		r.standby.alertAt = r.now + alertInterval - beat/2
	}
	for h := range r.eachHost {
		if r.now >= h.keepaliveAt || alert && !h.subscribed {
			h.keepalive(r)
		}
	}
}

func (h *hostSession) keepalive(r *Relay) {
	h.keepaliveAt = r.now + liveness.Keepalive
	h.sendVerdicts(r)
	h.sendAssignments(r)
	r.update(h, true)
	h.send(&wire.Keepalive{
		Cursor:  r.offered(),
		Due:     min(r.standby.due, r.offered()),
		Intent:  r.intent(),
		Current: r.rib != nil && r.intent() >= r.upward.floor,
	})
}

// reckonDue works out how far any healthy feed must have come by now.
func (r *Relay) reckonDue() {
	s := &r.standby
	if !r.feed.warm {
		return
	}
	s.past = append(s.past, milestone{r.now, r.rib.Cursor(), r.rib.LastFed()})
	for r.now-s.past[0].at >= cursorSlack {
		s.due, s.past = max(s.due, s.past[0].cursor), s.past[1:]
	}
	for _, m := range s.past {
		if r.now-m.at >= feedSlack+2*r.round.pace(len(r.hosts)) {
			s.due = max(s.due, m.fed)
		}
	}
}

// peerIsBehind reports whether some peer that feeds hosts has just fallen behind.
func (r *Relay) peerIsBehind() (behind bool) {
	for _, p := range r.peers {
		switch {
		case p.cursor == 0 || p.cursor >= r.standby.due:
			p.behindSince = 0
		case p.behindSince == 0:
			p.behindSince = r.now
		}
		behind = behind || p.behindSince != 0 && r.now-p.behindSince < alertLength
	}
	return behind
}
