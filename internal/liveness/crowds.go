package liveness

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
)

const (
	// crowdPatience is how long a crowd has to return, from its first member on. That leaves a
	// keepalive of the 3 s in which a host that is back must learn who has died.
	crowdPatience = Hold - Keepalive
	// leastCrowd is so many that the first of them is back just as the cut heals.
	// Fewer cannot say when that was, and are all back within Patience.
	leastCrowd = 32
)

// A Crowd is the hosts that a reflector lost at about the same time, as they come
// back. Each has kept its routes to the others through the cut. Thousands take longer
// than Patience to return, and those that are first must not condemn the rest.
type Crowd struct {
	lostAt, backAt time.Duration // of its first member
	grownAt        time.Duration
	members        route.HostSet
}

// Return notes that a host has a session again, and returns whom it comes back with.
// That is nil if the reflector has not missed it, and knows of nobody who has.
func (j *Judge) Return(h route.HostID, now time.Duration) *Crowd {
	lostAt := -Hold // before it began to listen
	if until := j.heardUntil(h); until != 0 {
		lostAt = until - Hold
	} else if !j.recalled || j.awaited.Has(h) {
		return nil
	}
	if now-lostAt < Recent {
		return nil
	}
	j.crowds = slices.DeleteFunc(j.crowds, func(c *Crowd) bool { return c.over(now) })
	i := slices.IndexFunc(j.crowds, func(c *Crowd) bool { return (c.lostAt - lostAt).Abs() < Recent })
	if i < 0 {
		i, j.crowds = len(j.crowds), append(j.crowds, &Crowd{lostAt: lostAt, backAt: now})
	}
	j.crowds[i].members.Add(h)
	j.crowds[i].grownAt = now
	return j.crowds[i]
}

// over is false for as long as stragglers come, or they would begin the wait anew.
func (c *Crowd) over(now time.Duration) bool {
	return now >= c.backAt+crowdPatience && (c.members.Len() < leastCrowd || now >= c.grownAt+Silence)
}

// AwaitedUntil returns the time up to which its members should wait for each other.
// It is zero if there is no crowd to speak of.
func (c *Crowd) AwaitedUntil() time.Duration {
	if c == nil || c.members.Len() < leastCrowd {
		return 0
	}
	return c.backAt + crowdPatience
}
