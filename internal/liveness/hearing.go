package liveness

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
)

// catchingUp is how long an agent that has just started may take to get ready.
const catchingUp = 4 * Keepalive

// hearing is whom a reflector has heard itself.
type hearing struct {
	upUntil []time.Duration // by host; zero if it has never been heard
	spared  route.HostSet   // those that Spare has given more time since they were last heard
}

// Hear notes that a host is alive and doing its job.
func (e *hearing) Hear(h route.HostID, now time.Duration) {
	if missing := int(h) + 1 - len(e.upUntil); missing > 0 {
		e.upUntil = append(e.upUntil, make([]time.Duration, missing)...)
	}
	e.upUntil[h] = now + Hold
	e.spared.Remove(h)
}

// Spare notes that a host's agent has started again, and is catching up. Its
// kernel forwards meanwhile, so a host that is still up is given time for that.
// It is given it once: an agent that never gets ready goes down all the same.
func (e *hearing) Spare(h route.HostID, now time.Duration) {
	if now < e.heardUntil(h) && !e.spared.Has(h) {
		e.upUntil[h] = max(e.upUntil[h], now+catchingUp)
		e.spared.Add(h)
	}
}

func (e *hearing) heardUntil(h route.HostID) time.Duration {
	if int(h) >= len(e.upUntil) {
		return 0
	}
	return e.upUntil[h]
}

func (e *hearing) heard(now time.Duration) (hosts route.HostSet) {
	for h := len(e.upUntil) - 1; h > 0; h-- { // from the top, so that the set grows once
		if now < e.upUntil[h] {
			hosts.Add(route.HostID(h))
		}
	}
	return hosts
}
