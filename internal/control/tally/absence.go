package tally

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Servers can hear different reflectors, and so differ on who is up. Whom the API refuses, and whom a wait
// leaves out, is therefore decided in the log: see route.Absence. Each server keeps asking the others for their
// views. The leader makes a host absent once some view has it missing and none has it up, and present once any has it up.

const (
	// ViewLife is how long a view counts, from when it was asked for. So a server that has died stops objecting.
	ViewLife = wire.ControlSilence
	// Views are asked for at viewInterval, or at UrgentViewInterval while a decision may be waiting for one.
	viewInterval       = 100 * time.Millisecond
	UrgentViewInterval = 20 * time.Millisecond

	// DecisionInterval is the least time between two decisions, however many hosts come and go.
	DecisionInterval = 50 * time.Millisecond
)

// A View is what one server's reflectors say of the hosts now. A host in neither set is one of which it cannot tell.
type View struct {
	Up route.HostSet `json:"up"`
	// Missing has the hosts that are not up, by a complete report from a reflector with a control majority.
	Missing route.HostSet `json:"missing"`
}

type peerView struct {
	View
	askedAt time.Duration
}

// decision is the log's decision on absent hosts, and what the next one is made from.
type decision struct {
	level   level.Level // the cluster's
	absence route.Absence

	fleet    route.HostSet       // the registered hosts
	own      View                // its sets are replaced, and never changed in place
	peers    map[string]peerView // by the server's name
	upAtPeer route.HostSet
	wanted   route.HostSet // the hosts that should be absent, by all the views

	hasAgreed bool // Since this server started, the log has agreed with a report that it could decide by.
}

// Follow takes the cluster's level, and the log's latest decision.
func (t *Tally[R]) Follow(at level.Level, absence route.Absence) {
	if at != t.level || absence.Number != t.absence.Number || !absence.Hosts.Equal(t.absence.Hosts) {
		t.level, t.absence = at, absence
		t.weighViews()
		t.conclude()
	}
}

// View returns this server's own view. Later changes leave it as it is.
func (t *Tally[R]) View() View { return t.own }

// TakeView takes another server's answer to a question that was sent at askedAt.
func (t *Tally[R]) TakeView(server string, v View, askedAt time.Duration) {
	changed := !v.Up.Equal(t.peers[server].Up)
	t.peers[server] = peerView{v, askedAt}
	t.weighViews()
	if changed {
		t.conclude()
	}
}

// ExpireViews forgets the views that are too old.
func (t *Tally[R]) ExpireViews(now time.Duration) {
	before := len(t.peers)
	maps.DeleteFunc(t.peers, func(_ string, v peerView) bool { return now-v.askedAt >= ViewLife })
	if len(t.peers) < before {
		t.weighViews()
		t.conclude()
	}
}

// ViewDue reports whether to ask another server for its view again. Call it every UrgentViewInterval.
func (t *Tally[R]) ViewDue(askedAt, now time.Duration) bool {
	return t.logDecides() && (now-askedAt >= viewInterval || !t.absence.Hosts.HasAll(t.own.Missing))
}

// NextDecision returns what the leader should put in the log, and whether that differs from the decision in force.
func (t *Tally[R]) NextDecision() (next route.Absence, due bool) {
	return route.Absence{Number: t.absence.Number + 1, Hosts: t.wanted}, t.logDecides() && !t.wanted.Equal(t.absence.Hosts)
}

// Absent reports whether the log has a host as absent.
func (t *Tally[R]) Absent(h route.HostID) bool { return t.absence.Hosts.Has(h) }

// DecisionDue reports whether the leader should soon make a host absent, or present.
func (t *Tally[R]) DecisionDue(h route.HostID) bool {
	return t.logDecides() && (t.wanted.Has(h) != t.Absent(h) || t.awaitsFirstDecision(h))
}

// awaitsFirstDecision is for a restored log, which has no host as absent. Its server can know that one is not up before it can decide so.
func (t *Tally[R]) awaitsFirstDecision(h route.HostID) bool {
	return !t.hasAgreed && t.Down(h) && !t.Absent(h) && !t.upAtPeer.Has(h)
}

// RefusesAlone reports whether this server is to refuse a host VMs on its own word, so that no write overtakes
// a decision that is late. That takes a reflector that reaches a control majority.
func (t *Tally[R]) RefusesAlone(h route.HostID) bool {
	if !t.logDecides() {
		return t.Down(h) && t.current.majority
	}
	return t.wanted.Has(h) && !t.Absent(h) || t.current.majority && t.awaitsFirstDecision(h) && t.State(h) == Headless
}

// Disputed reports whether a host is missing for this server, and up for another.
// That usually lasts for a moment, and for longer only if they hear different reflectors.
func (t *Tally[R]) Disputed(h route.HostID) bool { return t.own.Missing.Has(h) && t.upAtPeer.Has(h) }

func (t *Tally[R]) logDecides() bool { return t.level >= level.L11 }

// weighViews works on whole sets, so its cost does not depend on how many hosts have changed.
func (t *Tally[R]) weighViews() {
	t.own = View{Up: t.current.up}
	if t.current.decisive {
		t.own.Missing = slices.Clone(t.fleet)
		t.own.Missing.RemoveAll(t.own.Up)
	}
	wanted := slices.Clone(t.absence.Hosts)
	wanted.AddAll(t.own.Missing)
	clear(t.upAtPeer)
	for _, v := range t.peers {
		wanted.AddAll(v.Missing)
		t.upAtPeer.AddAll(v.Up)
	}
	wanted.RemoveAll(t.own.Up)
	wanted.RemoveAll(t.upAtPeer)

	unregistered := slices.Clone(wanted)
	unregistered.RemoveAll(t.fleet)
	wanted.RemoveAll(unregistered)
	t.wanted = bytes.TrimRight(wanted, "\x00")
	if t.current.decisive && t.logDecides() && t.fleet.Len() > 0 && t.absence.Hosts.HasAll(t.wanted) {
		t.hasAgreed = true
	}
}

// leftOut reports whether waits do without a host. One that is up is waited for even before the log has it back.
func (t *Tally[R]) leftOut(h route.HostID) bool {
	if !t.logDecides() {
		return t.belief.Down(h)
	}
	return t.Absent(h) && !t.belief.Up().Has(h) && !t.upAtPeer.Has(h)
}

// Departed reports whether no host takes packets any more from a VM that the change with
// that seq took away from h. Either h has carried that out, or all others check what it sends.
func (t *Tally[R]) Departed(h route.HostID, seq route.Seq) bool {
	switch {
	case !t.logDecides():
		return t.noneTakesForUp(h)
	case t.leftOut(h):
		return t.confirmedByAll(h, seq, func(s *source) *listing { return &s.absent })
	default:
		return t.Last(h).Settled >= seq || !t.fleet.Has(h)
	}
}
