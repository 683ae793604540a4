package liveness

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// missedLimit is longer than listening, so it matters only if no reflector lasts that long.
const missedLimit = uint8((listening + time.Second) / Keepalive)

// misses keeps one restart of the reflectors after another from keeping a dead
// host up for ever. By host, it has the calls of Count since one said that it is up.
type misses []uint8

// Count is to be called every Keepalive. It adds up the time for which a host has
// been missed by reflectors that hear most others, but may not yet say who is down.
func (b *Belief) Count(verdicts []*wire.Verdicts) {
	complete := func(v *wire.Verdicts) bool { return v != nil && v.Complete }
	hearsMost := func(v *wire.Verdicts) bool { return v != nil && v.Sound && 2*v.Up.Len() >= b.up.Len() }
	if slices.ContainsFunc(verdicts, complete) || !slices.ContainsFunc(verdicts, hearsMost) {
		return
	}
	b.missed = append(b.missed, make(misses, max(0, 8*len(b.up)-len(b.missed)))...)
	for h := range b.up.All() {
		b.missed[h] = min(b.missed[h]+1, missedLimit)
	}
}

// keepOthers adds to the hosts that are said to be up those that were so before,
// unless they have been missed for too long.
func (m misses) keepOthers(up *route.HostSet, before route.HostSet) {
	for h := range up.All() {
		if int(h) < len(m) {
			m[h] = 0
		}
	}
	for h := range before.All() {
		if int(h) >= len(m) || m[h] < missedLimit {
			up.Add(h)
		}
	}
}
