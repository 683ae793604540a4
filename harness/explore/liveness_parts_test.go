package explore

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// This file puts the real Judge and Belief into machines. Both are told of one host
// only, since what they make of it does not depend on the others.

const (
	tick                   = liveness.Keepalive
	subjectID route.HostID = 1
	// dawn is when every clock starts. It is not zero, which the real code takes for no time at all.
	dawn = time.Hour
)

// ticks counts time. Every such count stops at the most that makes a difference.
type ticks uint8

func ticksOf(d time.Duration) ticks { return ticks(d / tick) }

func (n ticks) duration() time.Duration { return time.Duration(n) * tick }

// count returns for how long something has been so, one tick later.
func (n ticks) count(still bool, most ticks) ticks {
	if !still {
		return 0
	}
	return min(n+1, most)
}

// A report is a wire.Verdicts in a few bits. Zero is none.
type report uint16

const (
	received report = 1 << iota
	sound
	informed
	dialled
	complete
	listsSubject
	subjectHeadless
	subjectUnreachable
	pinging
)

func (r report) has(bit report) bool { return r&bit != 0 }

func reportOf(v *wire.Verdicts) report {
	r := received
	for i, set := range []bool{v.Sound, v.Informed, v.Dialled, v.Complete, v.Up.Has(subjectID),
		v.Headless.Has(subjectID), v.Unreachable.Has(subjectID), v.Pinging} {
		if set {
			r |= sound << i
		}
	}
	return r
}

func (r report) verdicts() *wire.Verdicts {
	if r == 0 {
		return nil
	}
	v := &wire.Verdicts{Sound: r.has(sound), Informed: r.has(informed), Dialled: r.has(dialled), Complete: r.has(complete)}
	if r.has(listsSubject) {
		v.Up.Add(subjectID)
	}
	if r.has(subjectHeadless) {
		v.Headless.Add(subjectID)
	}
	if r.has(subjectUnreachable) {
		v.Unreachable.Add(subjectID)
	}
	v.Pinging = r.has(pinging)
	return v
}

type timedJudge struct {
	*liveness.Judge
	now    time.Duration
	report report
	// mayPing says that it had a helper at the last tick, so that its first delay is over.
	mayPing bool
}

// A ping is what comes of asking one host to ping the subject.
type ping uint8

const (
	noHelper ping = iota
	noResult
	missed
	reached
)

// A judgeInput is half a tick. Reflectors hear their hosts in the first half, and each other in the second.
type judgeInput struct {
	restart bool
	listen  bool // the first half

	image, subjectReady, subjectStarting bool // in the first half
	peerHearsSubject                     bool // in the second
	controlsAge, hostsAge                ticks
	pings                                [fleetSize]ping
}

type judgeView struct {
	report       report
	hearsSubject bool // as it tells its peer
}

// unheard is the age of a session that has ended.
const unheard = ticks(liveness.Silence / tick)

func applyToJudge(j *timedJudge, in judgeInput) *timedJudge {
	if in.restart {
		return &timedJudge{Judge: liveness.NewJudge(dawn), now: dawn}
	}
	if in.listen {
		j.now += tick
		j.report = 0
		if in.image {
			j.Forget(j.now)
		}
		if in.subjectReady {
			j.Hear(subjectID, j.now)
		} else if in.subjectStarting {
			j.Spare(subjectID, j.now)
		}
		return j
	}
	if in.peerHearsSubject {
		heard := &wire.Heard{Path: wire.Path{1}, Count: uint64(j.now)}
		heard.Hosts.Add(subjectID)
		j.HearPeer(heard, func(route.HostID) route.Seq { return 0 }, j.now)
	}
	since := func(age ticks) time.Duration {
		if age >= unheard {
			return liveness.Never
		}
		return j.now - age.duration()
	}
	contact := liveness.Contact{Controls: since(in.controlsAge), Hosts: since(in.hostsAge), Read: j.now, Helpers: j.ping(in.pings)}
	contact.Fleet.Add(subjectID)
	j.report = reportOf(j.Verdicts(contact, j.now))
	return j
}

// ping stands in for liveness.PingScheduler: every helper is asked once a tick. It returns how many there are.
func (j *timedJudge) ping(pings [fleetSize]ping) (helpers int) {
	for h, outcome := range pings {
		helper := subjectID + 1 + route.HostID(h)
		if outcome != noHelper {
			helpers++
		}
		if j.mayPing && outcome == missed {
			j.Missed(subjectID, helper, j.now, j.now)
		} else if j.mayPing && outcome == reached {
			j.Reached(wire.Reached{Host: subjectID}, helper, j.now)
		}
	}
	j.mayPing = helpers > 0
	return helpers
}

func newJudges() *machine[timedJudge, judgeInput, judgeView] {
	m := newMachine(applyToJudge, func(j *timedJudge) judgeView { return judgeView{j.report, j.Heard(j.now).Has(subjectID)} })
	m.clock = func(j *timedJudge) clock {
		return clock{now: j.now, memory: liveness.Recent, ignored: "peers", memories: map[string]time.Duration{"reachedAt": liveness.Hold + liveness.Recent}}
	}
	return m
}

type timedBelief struct {
	liveness.Belief
	now time.Duration
}

// A beliefInput is a tick or, if there is a report from heard, a message from that reflector.
type beliefInput struct {
	reports [2]report
	lost    [2]report // of sessions that have ended
	heard   uint8
}

// applyToBelief is speaker.believe.
func applyToBelief(b *timedBelief, in beliefInput) *timedBelief {
	if b == nil {
		return &timedBelief{now: dawn}
	}
	if in.reports[in.heard] == 0 {
		b.now += tick
		return b
	}
	all := []*wire.Verdicts{in.reports[0].verdicts(), in.reports[1].verdicts()}
	if liveness.Counts(all[in.heard], all) {
		b.Revise(append(all, in.lost[0].verdicts(), in.lost[1].verdicts()), b.now)
	}
	return b
}

// A beliefView is what the observer makes of the subject.
type beliefView struct{ up, forwards bool }

func newBeliefs() *machine[timedBelief, beliefInput, beliefView] {
	const missedLimit = 5 * time.Second // rule 8
	m := newMachine(applyToBelief, func(b *timedBelief) beliefView {
		up := b.Up().Has(subjectID)
		return beliefView{up, up || b.IsHeadless(subjectID)}
	})
	m.clock = func(b *timedBelief) clock { return clock{now: b.now, memory: missedLimit, ignored: "scratch"} }
	return m
}
