package explore

import (
	"fmt"
	"testing"
	"time"
)

// The promises, as docs/promises.md words them.
const (
	steady    = "steady: a host that no fault has touched is taken for down"
	static    = "static: a host that reaches no sound reflector changes its mind"
	withdrawn = "withdrawn: a dead host is still taken for up"
	converged = "converged: a connected host is taken for down by another"
	headless  = "headless: a connected host drops packets for one that has lost only its reflectors"
)

var (
	settleTime   = ticksOf(3 * time.Second)
	longestDial  = ticksOf(1500 * time.Millisecond)
	withdrawTime = ticksOf(10 * time.Second)
)

// debts is what the promises owe. It follows from the faults alone.
type debts struct {
	touched   bool        // a fault has singled out the observer or the subject
	connected [2]ticks    // how long each of the two has reached a reflector with a control majority
	through   [2][2]ticks // and how long through each reflector, up to the time that a dial takes
	reaches   [2]ticks    // how long the observer has reached each reflector, and that has been sound
	adrift    ticks       // how long since it reached one that was sound, or had a cut healed
	mayLose   bool        // the subject was not connected then
	intact    bool        // since the subject was last connected, it has run and been cut from no host
	beheaded  bool        // and it has been cut from every reflector
	deadFor   ticks       // counting only time with a sound reflector
}

// expectNews begins the 3 s in which the observer may take news that is on its way.
func (o *debts) expectNews() {
	o.adrift = 0
	o.mayLose = o.connected[subject] < settleTime
}

// A truth is who can reach whom.
type truth struct {
	through  [2][2]bool // the observer, and the subject, reach this reflector, which has a control majority
	reaches  [2]bool    // the observer reaches this reflector, which is sound
	anySound bool
}

func (m *lives) truth(s *livesState, faults *outage) (t truth) {
	for r := range m.reflectors {
		var reached [fleetSize]bool
		hosts := 0
		for h := range reached {
			reached[h] = faults.runs(r) && !in(faults.noHost[h], r) && (h != subject || !s.subjectAway())
			if reached[h] {
				hosts++
			}
		}
		isInformed := faults.runs(r) && !in(faults.noControl, r)
		isSound := isInformed || hosts > fleetSize/2
		t.anySound = t.anySound || isSound
		t.reaches[r] = isSound && reached[observer]
		t.through[observer][r] = isInformed && reached[observer]
		t.through[subject][r] = isInformed && reached[subject] && s.upgrade == 0
	}
	return t
}

// interrupt starts the counts again for whatever is not so.
//
// A host stays connected as it goes from one reflector to another, but not if it loses
// the second before it had time to dial it. Such a host may never get a session, and
// then nothing tells it from a dead one.
func (o *debts) interrupt(t truth) {
	for h := range o.connected {
		lostTooSoon := false
		for r, is := range t.through[h] {
			if !is {
				lostTooSoon = lostTooSoon || o.through[h][r] > 0 && o.through[h][r] < longestDial
				o.through[h][r] = 0
			}
		}
		hasSession := max(o.through[h][0], o.through[h][1]) == longestDial
		if t.through[h] == [2]bool{} || lostTooSoon && !hasSession {
			o.connected[h] = 0
		}
	}
	for r, is := range t.reaches {
		if !is {
			o.reaches[r] = 0
		}
	}
}

// judge holds a tick to the promises. Before it, the observer believed so.
func (m *lives) judge(s *livesState, faults *outage, before beliefView) string {
	o := &s.owed
	t := m.truth(s, faults)
	o.interrupt(t)
	for i := range 2 {
		o.connected[i] = o.connected[i].count(t.through[i] != [2]bool{}, settleTime)
		for r, is := range t.through[i] {
			o.through[i][r] = o.through[i][r].count(is, longestDial)
		}
		o.reaches[i] = o.reaches[i].count(t.reaches[i] && m.dies, settleTime)
	}
	o.adrift = o.adrift.count(true, settleTime+1)
	if t.reaches[0] || t.reaches[1] {
		o.expectNews()
	}
	if s.dead && t.anySound {
		o.deadFor = o.deadFor.count(true, withdrawTime)
	}

	if o.connected[subject] == settleTime {
		o.intact = true
		o.beheaded = false
	}
	o.intact = o.intact && faults.noPing == [fleetSize]bool{}
	o.beheaded = o.intact && (o.beheaded || faults.noHost[subject] == 1<<m.reflectors-1)

	now := *m.beliefs.at(s.belief)
	believes, believed := now.up, before.up
	lost := believed && !believes || before.forwards && !now.forwards
	switch {
	case !believes && believed && !o.touched:
		return steady
	case now != before && o.adrift > settleTime, lost && o.adrift > 0 && !o.mayLose:
		return static
	case !now.forwards && o.beheaded && o.connected[observer] == settleTime:
		return headless
	case now.forwards && o.deadFor == withdrawTime && max(o.reaches[0], o.reaches[1]) == settleTime:
		return withdrawn
	case !believes && min(o.connected[observer], o.connected[subject]) == settleTime:
		return converged
	}
	return ""
}

func (m lives) String() string {
	return fmt.Sprintf("reflectors=%d faults=%d dies=%v dial=%v", m.reflectors, m.faults, m.dies, m.dialTime[:third])
}

func (m lives) explore() result {
	m.judges = newJudges()
	m.beliefs = newBeliefs()
	m.listOutages()
	return explore(&m)
}

func TestLivenessKeepsItsPromises(t *testing.T) {
	bounds := []lives{{reflectors: 2, faults: 2}, {reflectors: 2, faults: 1, dies: true}, {reflectors: 1, faults: 2, dies: true}}
	if *deep {
		bounds = []lives{{reflectors: 2, faults: 3}, {reflectors: 2, faults: 2, dies: true}, {reflectors: 1, faults: 3, dies: true}}
	}
	var worlds []lives
	for _, m := range bounds {
		// One of the two hosts has a session within a tick of being able to, and the other a second later.
		for _, m.dialTime = range [][fleetSize]ticks{{0, 2}, {2, 0}} {
			worlds = append(worlds, m)
		}
	}
	exploreAll(t, worlds)
}
