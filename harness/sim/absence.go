package sim

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/tally"
)

// followAbsence has a server ask the others for their views and, while it leads, decide which hosts are absent.
func (c *control) followAbsence() {
	askedAt, decidedAt := c.now, c.now
	c.every(tally.UrgentViewInterval, func() {
		c.publisher.EndSilentSessions(c.now)
		if c.tally.ViewDue(askedAt, c.now) {
			askedAt = c.now
			for _, other := range c.controls {
				if other != c && c.reaches(other) {
					c.askView(other)
				}
			}
		}
		next, due := c.tally.NextDecision()
		if due && c.now-decidedAt >= tally.DecisionInterval && c.leader() == c {
			decidedAt = c.now
			c.logf("%s decides that these are absent: %08b", c.name, next.Hosts)
			c.agree(intent.Command{Absence: next})
		}
	})
}

// askView takes the slowest time for the answer, since there are too many questions to draw each from the seed.
func (c *control) askView(other *control) {
	other.publisher.EndSilentSessions(c.now)
	view, askedAt := other.tally.View(), c.now
	c.later(max(c.slowest, time.Millisecond), func() { c.tally.TakeView(other.name, view, askedAt) })
}

func (c *control) awake() bool { return c.running && c.now >= c.frozenUntil }

// reaches reports whether two servers can call each other, directly or by a detour through a third.
func (c *control) reaches(other *control) bool {
	for _, via := range c.controls {
		if via.awake() && other.awake() && c.linked(c.node, via.node) && c.linked(via.node, other.node) {
			return true
		}
	}
	return false
}

// leader returns the first server that reaches a majority, or nil.
func (w *world) leader() *control {
	for _, c := range w.controls {
		reached := 0
		for _, other := range w.controls {
			if c.reaches(other) {
				reached++
			}
		}
		if c.awake() && 2*reached > len(w.controls) {
			return c
		}
	}
	return nil
}
