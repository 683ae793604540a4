package relay

import (
	"bytes"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/relay/progress"
)

// verdicts is the relay's latest word on who is alive.
type verdicts struct {
	*wire.Verdicts
	forms       reportForms // for the control servers, and for the helper whose lone word is in them
	forOthers   reportForms
	lone        liveness.LoneWord
	failedSince time.Duration // see liveness.Reachability.FailedSince
	absence     route.Absence // see absentHosts
	count       uint64        // of all that there have been
	nextAt      time.Duration // bad news wakes every host, so it too keeps to the pace
}

func (v *verdicts) set(m *wire.Verdicts, lone liveness.LoneWord) {
	v.count++
	m.Number = v.count
	v.Verdicts, v.lone = m, lone
	v.forms = formsOf(m, true)
	v.forOthers = v.forms
	if len(lone.Headless) > 0 {
		v.forOthers = formsOf(lone.TakenFrom(*m), false)
	}
}

// passVerdicts tells hosts and control servers of any change in who is alive.
// That more hosts are up wakes nobody: it comes with the feed's next round, and
// with a standby's next keepalive. One reflector's word is enough for it, and
// while a fleet returns there is such news all the time.
func (r *Relay) passVerdicts() {
	v := r.judge.Verdicts(r.contact(), r.now)
	v.Absent = r.absentHosts(v)
	goodNews := r.feed.warm && v.OnlyAddsTo(r.verdicts.Verdicts)
	same := v.Equal(r.verdicts.Verdicts) && r.judge.LoneWord().Equal(r.verdicts.lone)
	if !same && !goodNews && v.Sound == r.verdicts.Sound && r.now < r.verdicts.nextAt {
		return
	}
	r.verdicts.failedSince = r.judge.FailedSince()
	if same {
		return
	}
	if v.Sound != r.verdicts.Sound {
		r.Logger.Info("reach changed", "sound", v.Sound, "informed", v.Informed)
		r.startRound() // for the routes that it has withheld
	}
	r.verdicts.set(v, r.judge.LoneWord())
	for _, c := range r.controls {
		c.link.Queue(r.verdicts.forms.full.whole)
	}
	if goodNews {
		r.startRound()
		return
	}
	r.verdicts.nextAt = r.now + 2*r.pace() + beat/2
	for h := range r.eachHost {
		h.sendVerdicts(r)
	}
}

// absentHosts returns the hosts that are absent by the latest decision, less those that are up by v. That
// decision is the highest of the live sessions, and not the highest ever: a restore takes the numbers back.
func (r *Relay) absentHosts(v *wire.Verdicts) route.HostSet {
	first := true
	for _, c := range r.controls {
		if c.answered && (first || c.absence.Number > r.verdicts.absence.Number) {
			r.verdicts.absence = c.absence
			first = false
		}
	}
	if !v.Sound {
		return nil
	}
	absent := slices.Clone(r.verdicts.absence.Hosts)
	absent.RemoveAll(v.Up)
	if absent.Len() > fewAbsent && r.manySessionsAreNew() {
		unnamed := slices.Clone(absent)
		unnamed.RemoveAll(r.verdicts.Absent) // those stay, since a wait may have ended on them
		absent.RemoveAll(unnamed)
	}
	return bytes.TrimRight(absent, "\x00")
}

// fewAbsent is how many hosts may be absent for more to be named while a fleet returns. Most of a larger number
// are then only waiting for their handshakes, and every kernel would begin to check them, and stop again (rule 6).
const fewAbsent = 64

// manySessionsAreNew reports whether an eighth of the hosts' sessions are too new to be told who is down, or there are none.
func (r *Relay) manySessionsAreNew() bool {
	sessions, patient := 0, 0
	for h := range r.eachHost {
		sessions++
		if h.patient(r) {
			patient++
		}
	}
	return 8*patient >= sessions
}

// sendVerdicts sends the latest, unless the host has them.
func (h *hostSession) sendVerdicts(r *Relay) {
	v := &r.verdicts
	forms := &v.forOthers
	if h.id == v.lone.Helper {
		forms = &v.forms
	}
	latest := forms.full
	anyUnreachable := len(v.Unreachable) > 0
	if (v.Dialled || anyUnreachable) && h.patient(r) {
		latest = forms.upOnly
		if anyUnreachable && h.admittedAt <= v.failedSince {
			latest = forms.upAndUnreachable
		}
	}
	if latest != h.report {
		h.link.Queue(latest.frameAfter(h.report))
		h.report = latest
		h.toldUpOnly = latest.form.upOnly
	}
}

// patient reports whether the session is too new to be told who is down.
func (h *hostSession) patient(r *Relay) bool {
	return r.readUntil < h.crowd.PatientUntil(h.admittedAt, h.waited)
}

// contact returns when the relay last heard the nodes that make it sound.
func (r *Relay) contact() liveness.Contact {
	c := liveness.Contact{Hosts: liveness.Never, Read: r.readUntil, Fleet: r.pings.fleet, Helpers: len(r.pings.helpers)}
	c.InPod = func(id route.HostID) bool { return r.podOf(id) != 0 }
	controls := r.Roster.Controls.Counted()
	var heard []time.Duration
	for _, s := range r.controls {
		if s.answered && r.rib != nil && controls.HasID(s.id) {
			heard = append(heard, s.heard)
		}
	}
	c.Controls = majorityHeard(heard, len(controls))
	if r.now-c.Controls <= 2*wire.ControlKeepalive {
		return c // the hosts could add nothing
	}

	heard = heard[:0]
	var claims []int // with no intent the hosts must say how many they are, and one may lie
	for h := range r.eachHost {
		heard = append(heard, h.heard)
		if h.fleet > 0 {
			claims = append(claims, h.fleet)
		}
	}
	if r.rib != nil && r.rib.FleetSize() > 0 {
		c.Hosts = majorityHeard(heard, r.rib.FleetSize())
	} else if len(claims) > 0 {
		c.Hosts = majorityHeard(heard, progress.Median(claims))
	}
	return c
}

// majorityHeard returns the latest time since which more than half of so many nodes have been heard.
func majorityHeard(heard []time.Duration, nodes int) time.Duration {
	majority := nodes/2 + 1
	if len(heard) < majority {
		return liveness.Never
	}
	slices.Sort(heard)
	return heard[len(heard)-majority]
}

// changed returns a seq since which a host's VMs have been the same.
func (r *Relay) changed(h route.HostID) route.Seq {
	if r.rib == nil {
		return 0
	}
	return r.rib.Changed(h)
}

// changedAfter is changed, but may give zero for a host that has not changed after a seq. It
// spares a look-up for each host of the fleet, when a peer's intent is only a little behind.
func (r *Relay) changedAfter(seq route.Seq) func(route.HostID) route.Seq {
	if r.intent() > seq+largestParcel {
		return r.changed
	}
	var hosts route.HostSet
	for later := seq + 1; later <= r.intent(); later++ {
		c, known := r.rib.Change(later)
		if !known || c.Object != nil {
			return r.changed
		}
		hosts.Add(c.From)
		hosts.Add(c.To)
	}
	return func(h route.HostID) route.Seq {
		if !hosts.Has(h) {
			return 0
		}
		return r.changed(h)
	}
}

func (r *Relay) knownDown(h route.HostID) bool { return r.verdicts.Complete && !r.verdicts.Up.Has(h) }
