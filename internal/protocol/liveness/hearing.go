package liveness

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

const (
	// hearsay is how long a peer's report keeps a host up. A reflector reports only
	// hosts that have that much of their hold time left, so it adds nothing to it.
	hearsay = Silence
	// restartGrace is how long an agent that has just started may take to get ready.
	restartGrace = 4 * Keepalive
)

// deadlines has a time for each host, by id. It is zero for a host that has none.
type deadlines []time.Duration

func (d deadlines) get(h route.HostID) time.Duration {
	if int(h) >= len(d) {
		return 0
	}
	return d[h]
}

func (d *deadlines) set(h route.HostID, until time.Duration) {
	if missing := int(h) + 1 - len(*d); missing > 0 {
		*d = append(*d, make(deadlines, missing)...)
	}
	(*d)[h] = until
}

// addAfter adds the hosts whose deadlines are after a time.
func (d deadlines) addAfter(hosts *route.HostSet, at time.Duration) {
	for h := len(d) - 1; h > 0; h-- { // from the top, so that the set grows once
		if d[h] > at {
			hosts.Add(route.HostID(h))
		}
	}
}

// hearing is until when each host is up.
type hearing struct {
	direct   deadlines     // by what this reflector has heard itself
	reported deadlines     // by what its peers have; never passed on, so no rumour can go round
	spared   route.HostSet // those that have had restartGrace since they were last heard
	stalls   stalls
}

// Hear notes that a host is alive and doing its job (rule 1).
func (e *hearing) Hear(h route.HostID, now time.Duration) {
	e.direct.set(h, now+Hold)
	e.spared.Remove(h)
	e.stalls.hear(h)
}

// Expect notes that a host has an answer to give by some time (rule 2). It must
// follow each Hear for as long as the answer is missing.
func (e *hearing) Expect(h route.HostID, by time.Duration) {
	if e.direct.get(h) > by {
		e.direct.set(h, by)
	}
}

// Spare notes that a host's agent has started again, and is catching up (rule 3). Its
// kernel forwards meanwhile. An agent that never gets ready goes down all the same.
func (e *hearing) Spare(h route.HostID, now time.Duration) {
	if until := e.direct.get(h); now < until && !e.spared.Has(h) {
		e.direct.set(h, max(until, now+restartGrace))
		e.spared.Add(h)
		e.stalls.hear(h)
	}
}

// Heard returns the hosts to report to peers.
func (e *hearing) Heard(now time.Duration) (hosts route.HostSet) {
	e.direct.addAfter(&hosts, now+hearsay)
	e.stalls.leaveOutUnheard(&hosts)
	return hosts
}

// expiring returns the hosts of a fleet that will not be up at some time, unless they are heard again.
func (e *hearing) expiring(fleet route.HostSet, at time.Duration) (hosts route.HostSet) {
	for h := range fleet.All() {
		if max(e.direct.get(h), e.reported.get(h)) <= at {
			hosts.Add(h)
		}
	}
	return hosts
}

// Drop forgets a host that has left the fleet, or has been silent through many stalls.
func (e *hearing) Drop(h route.HostID) {
	e.Expect(h, 0)
	if e.reported.get(h) != 0 {
		e.reported.set(h, 0)
	}
}
