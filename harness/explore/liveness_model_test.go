package explore

import (
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
)

// This file is a fleet of three hosts, in ticks of 500 ms. The search follows what one
// host, the observer, believes of another, the subject. The third only makes up the
// numbers. Any fault may begin between any two ticks, and last for any number of them.

const (
	observer = iota
	subject
	third
	fleetSize
)

// lives is a world, and its bounds.
type lives struct {
	reflectors int
	faults     uint8
	// dies says that the subject's death comes on top of those faults.
	dies bool
	// dialTime is how long each host takes to get a session, once it can.
	dialTime [fleetSize]ticks

	outages []outage
	judges  *machine[timedJudge, judgeInput, judgeView]
	beliefs *machine[timedBelief, beliefInput, beliefView]
}

// An outage is a fault that lasts until it ends. Its fields are sets of reflectors, a bit each.
type outage struct {
	begins, ends string
	dead, frozen uint8
	noControl    uint8
	noPeer       uint8
	noHost       [fleetSize]uint8
	noPing       [fleetSize]bool // that host and the subject cannot exchange packets
	touchesHosts bool            // it singles out the observer or the subject
}

func (m *lives) listOutages() {
	all := uint8(1<<m.reflectors - 1)
	add := func(o outage, format string, args ...any) {
		o.begins = fmt.Sprintf(format, args...)
		o.ends = "it is no longer so that " + o.begins
		m.outages = append(m.outages, o)
	}
	for set := uint8(1); set <= all; set++ {
		who := [...]string{1: "reflector 1", 2: "reflector 2", 3: "each reflector"}[set]
		add(outage{dead: set}, "%s is dead", who)
		add(outage{frozen: set}, "%s is frozen", who)
		add(outage{noControl: set}, "%s reaches no control majority", who)
		add(outage{noHost: [fleetSize]uint8{set, set, set}}, "%s is cut off from all hosts", who)
		add(outage{noControl: set, noPeer: set, noHost: [fleetSize]uint8{set, set, set}}, "%s is cut off from everything", who)
		add(outage{noHost: [fleetSize]uint8{observer: set}, touchesHosts: true}, "%s is cut off from the observer", who)
		add(outage{noHost: [fleetSize]uint8{subject: set}, touchesHosts: true}, "%s is cut off from the subject", who)
		if set != all || m.reflectors == 1 {
			others := all &^ set
			island := outage{noControl: set, noPeer: set, noHost: [fleetSize]uint8{others, set, set}, touchesHosts: true}
			island.noPing[observer] = true
			add(island, "%s and the observer are on an island", who)
		}
	}
	isolated := outage{noHost: [fleetSize]uint8{subject: all}, noPing: [fleetSize]bool{true, true, true}, touchesHosts: true}
	add(isolated, "the subject is cut off from everything")
}

// inForce returns the sum of some outages.
func (m *lives) inForce(active uint32) (sum outage) {
	for i := range m.outages {
		if active>>i&1 == 0 {
			continue
		}
		o := &m.outages[i]
		sum.dead |= o.dead
		sum.frozen |= o.frozen
		sum.noControl |= o.noControl
		sum.noPeer |= o.noPeer
		for h := range sum.noHost {
			sum.noHost[h] |= o.noHost[h]
			sum.noPing[h] = sum.noPing[h] || o.noPing[h]
		}
	}
	return sum
}

func in(set uint8, r int) bool { return set>>r&1 != 0 }

func (o *outage) runs(r int) bool { return !in(o.dead|o.frozen, r) }

type livesState struct {
	active  uint32 // the outages in force
	belief  id     // the observer's
	judges  [2]id
	nodes   [2]node
	faults  uint8 // that are left
	dead    bool  // the subject
	upgrade ticks // until the subject's agent, which is restarting, is ready
	owed    debts
}

// A node is what relay and speaker keep, of one reflector and its sessions.
type node struct {
	down        ticks // how long it has been frozen; a dead one counts as frozen for long
	hasIntent   bool
	complete    bool // its last report was
	controlsAge ticks
	sessions    [fleetSize]link
	admitted    ticks  // how long it has had the observer's session
	report      report // the last that the observer has from it
	lost        lostReport
}

// A lostReport is the last of a session that was reset.
type lostReport struct {
	report report
	left   ticks
}

type link struct {
	open    bool
	age     ticks // since the reflector heard the host, on a clock that stops while it is frozen
	silent  ticks // since the host heard the reflector
	dialled ticks // how long the host could have dialled
}

const (
	// An agent that is upgraded is away for 2 s, and then takes 1.5 s to be ready.
	upgradeAway, upgradeStarting ticks = 4, 3
)

func (s *livesState) subjectAway() bool { return s.dead || s.upgrade >= upgradeStarting }

func (m *lives) hash(s *livesState) uint64 { return maphash.Comparable(seed, *s) }

func (m *lives) atRest(*livesState) string { return "" }

func (m *lives) start() livesState {
	s := livesState{belief: m.beliefs.after(0, beliefInput{}), faults: m.faults}
	for r := range m.reflectors {
		m.restart(&s, r, false)
	}
	for range 40 {
		m.tick(&s)
	}
	return s
}

func (m *lives) restart(s *livesState, r int, hasIntent bool) {
	s.judges[r] = m.judges.after(0, judgeInput{restart: true})
	old := s.nodes[r]
	if old.report != 0 && !old.lost.report.has(listsSubject) {
		old.lost = lostReport{old.report, unheard - old.sessions[observer].silent}
	}
	s.nodes[r] = node{hasIntent: hasIntent, controlsAge: unheard, lost: old.lost}
}

func (m *lives) next(s *livesState, visit func(step, *livesState)) {
	to := *s
	done := func(did step) {
		visit(did, &to)
		to = *s
	}
	did := may("500 ms pass")
	did.broken = m.tick(&to)
	done(did)

	for i := range m.outages {
		o := &m.outages[i]
		if s.active>>i&1 != 0 {
			to.active &^= 1 << i
			if o.noHost[observer] != 0 {
				to.owed.expectNews()
			}
			done(may(o.ends))
		} else if s.faults > 0 {
			m.begin(&to, i)
			done(may(o.begins))
		}
	}
	if m.dies && !s.dead {
		to.dead = true
		to.upgrade = 0
		to.owed.touched = true
		to.owed.intact = false
		done(may("the subject dies"))
	}
	if !s.dead && s.upgrade == 0 && s.faults > 0 {
		to.upgrade = upgradeAway + upgradeStarting
		to.faults--
		to.owed.intact = false
		to.owed.touched = to.owed.touched || s.faults < m.faults // it is owed nothing in the middle of another fault
		done(may("the subject's agent restarts"))
	}
}

func (m *lives) begin(s *livesState, i int) {
	o := &m.outages[i]
	s.active |= 1 << i
	s.faults--
	s.owed.touched = s.owed.touched || o.touchesHosts
	for r := range m.reflectors {
		n := &s.nodes[r]
		// A cut of all hosts singles out one that is still dialling when the observer is back.
		if in(o.noHost[subject], r) && n.sessions[observer].open && !n.sessions[subject].open {
			s.owed.touched = true
		}
		if in(o.dead, r) {
			n.down = unheard
			n.hasIntent = false
		}
	}
	if o.dead != 0 { // it ends sessions, even if it is over before the next tick
		s.owed.interrupt(m.truth(s, new(m.inForce(s.active))))
	}
}

// tick lets 500 ms pass, and returns the promise that this breaks, if any.
func (m *lives) tick(s *livesState) string {
	faults := m.inForce(s.active)
	believed := *m.beliefs.at(s.belief)
	if s.upgrade > 0 {
		s.upgrade--
		s.owed.touched = s.owed.touched || s.active != 0
	}
	var inputs [2]judgeInput
	for r := range m.reflectors {
		inputs[r] = m.listen(s, r, &faults)
	}
	peersTalk := m.reflectors == 2 && faults.runs(0) && faults.runs(1) && (faults.noPeer == 0 || faults.noControl == 0)
	if peersTalk {
		for r := range inputs {
			inputs[r].peerHearsSubject = m.judges.at(s.judges[1-r]).hearsSubject
		}
	}
	s.belief = m.beliefs.after(s.belief, beliefInput{})
	for r := range m.reflectors {
		if faults.runs(r) {
			s.judges[r] = m.judges.after(s.judges[r], inputs[r])
			s.nodes[r].complete = m.judges.at(s.judges[r]).report.has(complete)
			m.report(s, r)
		}
	}
	return m.judge(s, &faults, believed)
}

// listen is the first half of a reflector's tick. It returns the input for the second.
func (m *lives) listen(s *livesState, r int, faults *outage) judgeInput {
	n := &s.nodes[r]
	runs := faults.runs(r)
	if runs && n.down >= unheard { // it starts, or wakes from a long freeze
		m.restart(s, r, n.hasIntent)
	}
	n.down = n.down.count(!runs, unheard)
	if n.lost.left > 1 {
		n.lost.left--
	} else {
		n.lost = lostReport{}
	}
	for h := range n.sessions {
		away := h == subject && s.subjectAway()
		n.sessions[h].pass(runs, n.down < unheard && !away && !in(faults.noHost[h], r), m.dialTime[h])
	}
	if s.upgrade == upgradeStarting { // a new agent dials at once
		n.sessions[subject].dialled = m.dialTime[subject]
	}
	if !n.sessions[observer].open {
		n.admitted = 0
		n.report = 0
	}
	if !runs {
		if n.down == unheard { // nothing that it knew will count
			s.judges[r] = 0
			n.controlsAge = unheard
		}
		return judgeInput{}
	}

	heard := n.sessions[subject].open && n.sessions[subject].silent == 0
	first := judgeInput{listen: true, subjectReady: heard && s.upgrade == 0, subjectStarting: heard}
	n.controlsAge = n.controlsAge.count(in(faults.noControl, r), unheard)
	if n.controlsAge == 0 && !n.hasIntent {
		n.hasIntent = true
		first.image = true
	}
	s.judges[r] = m.judges.after(s.judges[r], first)

	ages := [fleetSize]ticks{unheard, unheard, unheard}
	for h, session := range n.sessions {
		if session.open {
			ages[h] = session.age
		}
	}
	slices.Sort(ages[:])
	return judgeInput{controlsAge: n.controlsAge, hostsAge: ages[fleetSize/2], pings: m.pings(s, r, faults)}
}

// pings returns what comes of it if a reflector asks its hosts to ping the subject.
func (m *lives) pings(s *livesState, r int, faults *outage) (pings [fleetSize]ping) {
	starting := s.upgrade > 0 && !s.subjectAway()
	for h, session := range s.nodes[r].sessions {
		switch {
		case h == subject || !session.open || session.age >= 2:
			pings[h] = noHelper
		case session.silent > 0:
			pings[h] = noResult
		case s.subjectAway() || faults.noPing[h]:
			pings[h] = missed
		case starting && s.nodes[r].complete:
			pings[h] = missed
		case starting:
			pings[h] = noResult
		default:
			pings[h] = reached
		}
	}
	return pings
}

// pass takes a session through a tick.
func (l *link) pass(reflectorRuns, packetsPass bool, dialTime ticks) {
	switch {
	case packetsPass && reflectorRuns && (l.open || l.dialled >= dialTime):
		*l = link{open: true}
	case packetsPass && !l.open: // a frozen reflector's kernel takes the call too
		l.dialled = min(l.dialled+1, dialTime)
	case l.open && l.silent+1 < unheard:
		l.silent++
		if reflectorRuns {
			l.age++
		}
	default:
		*l = link{}
	}
}

// report is relay.sendVerdicts, and the observer's taking them.
func (m *lives) report(s *livesState, r int) {
	n := &s.nodes[r]
	if !n.sessions[observer].open {
		return
	}
	var noCrowd *liveness.Crowd
	patient := n.admitted.duration() < noCrowd.PatientUntil(0, 0)
	if patient {
		n.admitted++
	}
	if n.sessions[observer].silent > 0 {
		return
	}
	n.report = m.judges.at(s.judges[r]).report
	if patient {
		n.report &^= dialled | complete
	}
	// Pings that were asked for since the session began have failed by its second tick.
	if patient && n.admitted < 2 {
		n.report &^= subjectUnreachable
	}
	input := beliefInput{heard: uint8(r)}
	for i, n := range s.nodes {
		input.reports[i] = n.report
		input.lost[i] = n.lost.report
	}
	s.belief = m.beliefs.after(s.belief, input)
}

func (m *lives) describe(from, to *livesState) string {
	switch was, is := *m.beliefs.at(from.belief), *m.beliefs.at(to.belief); {
	case was == is:
		return ""
	case is.up:
		return "; the observer takes the subject for up"
	case is.forwards:
		return "; the observer takes the subject for headless"
	}
	return "; the observer takes the subject for down"
}
