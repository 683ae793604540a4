package judge

import (
	"fmt"

	"github.com/kestrel-mobile/perch/harness/check/record"
)

// delivery judges where a packet went: the promises converged, caught-up, steady and headless.
func (j *judge) delivery(o *observation) {
	switch {
	case o.SilentSince != 0:
		j.silence(o)
	case o.empty(o.due):
		j.afterStop(o)
	case o.due < o.possible:
		j.inFlux(o)
	default:
		j.settled(o)
	}
}

// converged counts a check of that promise, and of caught-up if a cut between
// the two hosts has just healed.
func (j *judge) converged(o *observation, to uint32, held bool, what string) {
	story := func() string { return j.probeStory(o, what) }
	j.check(Converged, o.Sent, held, story)
	if j.schedule.healed(o.From, to, o.Sent) {
		j.check(CaughtUp, o.Sent, held, story)
	}
}

// settled judges a probe for a VM that has been in its place for 3 s.
func (j *judge) settled(o *observation) {
	c := o.changes[o.due]
	// A report may be lost, but each one that came must be right.
	straight, reachable := true, true
	for _, r := range o.Reports {
		straight = straight && o.sendsStraight(o.due, r) && (r.Hop == 0 || r.Hop == 1 && r.Host == c.host)
		reachable = reachable && (r.Action == record.Forwarded || r.Action == record.Delivered && r.Host == c.host)
	}
	if j.schedule.owed(o.From, c.host, o.Sent, o.ended) {
		if straight && !o.Complete() {
			j.verdict.ProbesLost++
		} else {
			j.converged(o, c.host, straight, "A connected host did not send straight to the VM, 3 s after its last change.")
		}
	}
	if (!reachable || o.Complete()) && j.schedule.steady(o.From, c.host, c.known, o.Sent, o.ended) {
		j.check(Steady, o.Sent, reachable, func() string {
			return j.probeStory(o, "An address that had not changed became unreachable between hosts that no fault touched.")
		})
	}
	if (!reachable || o.Complete()) && j.schedule.headless(o.From, c.host, c.known, o.Sent, o.ended) {
		j.check(Headless, o.Sent, reachable, func() string {
			return j.probeStory(o, "A connected host did not deliver to a VM whose host had lost only its reflectors.")
		})
	}
}

// inFlux judges a probe for a VM that may have changed again. The host may have
// any of the later changes, or be waiting for one, but nothing older.
func (j *judge) inFlux(o *observation) {
	r, ok := o.choice()
	if !ok {
		return
	}
	for _, c := range o.changes[o.due : o.possible+1] {
		for _, host := range c.hosts() {
			if !c.stop() && !j.schedule.owed(o.From, host, o.Sent, o.ended) {
				return
			}
		}
	}
	_, recent := j.firstToExplain(o, r, o.due)
	j.converged(o, o.changes[o.due].host, recent && r.Action != record.NotReady,
		fmt.Sprintf("A connected host had not caught up with %s after 3 s.", o.changeName(o.due)))
}

// afterStop judges a probe for an address that had no VM 3 s ago. Only if
// neither end is connected can the VM still be reached.
func (j *judge) afterStop(o *observation) {
	connected := j.schedule.connected(o.From, o.Sent, o.ended)
	if last, delivered := o.delivery(); delivered {
		if _, newer := j.firstToExplain(o, last, o.due); !newer {
			if connected || j.schedule.connected(last.Host, o.Sent, o.ended) {
				j.converged(o, o.From, false, "A packet was delivered to a VM more than 3 s after its stop.")
			}
			return
		}
	}
	if r, ok := o.choice(); ok && connected {
		j.converged(o, o.From, r.Action != record.NotReady, "A connected host was not ready.")
	}
}

// silence judges the last of several tries, none of which brought all its reports.
func (j *judge) silence(o *observation) {
	if len(o.Reports) > 0 { // judge what they say, as of any try
		again := *o.Probe
		again.SilentSince = 0
		j.delivery(&observation{&again, o.life, o.ended, o.due, o.possible})
	}
	s, from, until := j.schedule, o.SilentSince, o.Sent.Add(record.ProbeWait)
	what := fmt.Sprintf("Every try since %s lacked a report.", j.clock(from))
	if i := o.life.due(from); !o.empty(i) && i == o.life.possible(until) {
		c := o.changes[i]
		if s.steady(o.From, c.host, c.known, from, until) {
			j.check(Steady, o.Sent, false, func() string { return j.probeStory(o, what) })
		}
		if s.headless(o.From, c.host, c.known, from, until) {
			j.check(Headless, o.Sent, false, func() string { return j.probeStory(o, what) })
		}
		if s.owed(o.From, c.host, from, until) {
			j.converged(o, c.host, false, what)
			return
		}
	}
	if !o.Mute {
		return
	}
	h := s.host(o.From)
	cutOff := func(st *state) bool { return st.runs(h) && !st.reachesSound(h) }
	if s.connected(o.From, from, until) {
		j.converged(o, o.From, false, what)
	} else if s.surely(from.Add(-startup), until, cutOff) {
		j.check(Static, o.Sent, false, func() string { return j.probeStory(o, what) })
	}
}
