package relay

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/liveness"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// verdicts is the relay's latest word on who is alive.
type verdicts struct {
	*wire.Verdicts
	frame  []byte
	count  uint64        // of all that there have been
	nextAt time.Duration // bad news wakes every host, so it too keeps to the pace
}

func (v *verdicts) set(m *wire.Verdicts) { v.Verdicts, v.frame, v.count = m, wire.Encode(m), v.count+1 }

// passVerdicts tells hosts and control servers of any change in who is alive.
// That more hosts are up wakes nobody: it comes with the feed's next round, and
// with a standby's next keepalive. One reflector's word is enough for it, and
// while a fleet returns there is such news all the time.
func (r *Relay) passVerdicts() {
	v := r.judge.Verdicts(r.reach(), r.now)
	goodNews := r.feed.warm && v.OnlyAddsTo(r.verdicts.Verdicts)
	if v.Equal(r.verdicts.Verdicts) || !goodNews && v.Sound == r.verdicts.Sound && r.now < r.verdicts.nextAt {
		return
	}
	if v.Sound != r.verdicts.Sound {
		r.Logger.Info("reach changed", "sound", v.Sound, "reach", r.reach())
		r.startRound() // for the routes that it has withheld
	}
	r.verdicts.set(v)
	for _, c := range r.controls {
		c.link.Queue(r.verdicts.frame)
	}
	if goodNews {
		r.startRound()
		return
	}
	r.verdicts.nextAt = r.now + 2*r.round.pace(len(r.hosts)) + beat/2
	for h := range r.eachHost {
		h.sendVerdicts(r)
	}
}

// sendVerdicts sends the latest, unless the host has them.
func (h *hostSession) sendVerdicts(r *Relay) {
	if h.verdicts != r.verdicts.count {
		h.verdicts = r.verdicts.count
		h.link.Queue(r.verdicts.frame)
	}
}

func (r *Relay) reach() liveness.Reach {
	controls := r.Roster.Controls.Counted()
	reach := liveness.Reach{OfControls: len(controls)}
	for _, c := range r.controls {
		if c.answered && r.rib != nil && controls.HasID(c.id) {
			reach.Controls++
		}
	}
	if r.rib != nil {
		reach.OfHosts = r.rib.FleetSize()
	}
	var claims []int // with no intent the hosts must say how many they are, and one may lie
	for h := range r.eachHost {
		if r.now-h.heard < liveness.Recent {
			reach.Hosts++
		}
		if reach.OfHosts == 0 && h.fleet > 0 {
			claims = append(claims, h.fleet)
		}
	}
	reach.OfHosts = max(reach.OfHosts, median(claims))
	return reach
}

func (r *Relay) knownDown(h route.HostID) bool { return r.verdicts.Complete && !r.verdicts.Up.Has(h) }
