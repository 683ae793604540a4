package liveness

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

const (
	// PingWait is how long a helper waits for pongs before it sends its first result.
	PingWait = 200 * time.Millisecond
	// PongLimit is how long it waits in all.
	PongLimit = 16 * PingWait

	// The intervals between the pings of one suspect: see pingInterval.
	shortPingInterval  = PingWait
	mediumPingInterval = Keepalive
	longPingInterval   = 2 * Keepalive
	// firstPingDelay is how long the reflector waits after it has gained its first helper.
	// Most of the hosts that it lacks then are dialling, and need no ping.
	firstPingDelay = Keepalive
	// It also waits for this long after hosts have arrived in numbers, unless the suspect is up or headless by a complete report.
	// While others queue for their handshakes or their tables it waits longer, but not so long that rule 8 could take a headless host.
	afterArrivals       = Keepalive / 2
	afterArrivalsInRush = Patience
	// fewSuspects cost so little to ping that they need not wait for that.
	fewSuspects = 256
	// pingBatch is how many suspects share the same helpers, to save messages.
	pingBatch = 32
)

// A PingOrder is a request to send to a helper.
type PingOrder struct {
	Helper route.HostID
	wire.PingRequest
}

type sentOrder struct {
	PingOrder
	at       time.Duration
	answered bool
}

// PingScheduler decides which helpers ping which suspects, and when.
// Helpers are drawn at random, so a hostile host cannot choose whom it speaks for.
type PingScheduler struct {
	Rush bool // hosts are queueing for their handshakes
	// CatchingUp is how many hosts have a live session and are not up yet, as while they queue for their tables.
	CatchingUp int
	// Starting has the hosts that are waiting for the servers as a fleet starts. They are not pinged meanwhile.
	Starting route.HostSet
	// PodOf, if not nil, returns a number that the hosts of one pod share, or zero for a host that is in none.
	PodOf func(route.HostID) int

	manyPods bool // the last draw found enoughPods
	random   *rand.Rand
	startAt  time.Duration
	arrivals Arrivals // of hosts that are up
	dialling Arrivals // of helpers, which shows before the reflector is sound
	pingedAt deadlines
	hastened route.HostSet // to be pinged at once
	rechecks rechecks
	lastID   uint64
	sent     map[uint64]*sentOrder // by id
}

// NewPingScheduler returns a scheduler. The seed should be random.
func NewPingScheduler(seed uint64) *PingScheduler {
	return &PingScheduler{random: rand.New(rand.NewPCG(seed, 0)), startAt: firstPingDelay, sent: map[uint64]*sentOrder{}}
}

// Due returns the requests to send now. It is to be called many times a second,
// with the helpers in order of id.
func (p *PingScheduler) Due(r *Reachability, helpers []route.HostID, now time.Duration) []PingOrder {
	room := p.room(helpers, now)
	if len(helpers) == 0 {
		p.startAt = now + firstPingDelay
	}
	p.arrivals.Count(r.up.Len(), now)
	if len(r.up) == 0 {
		p.dialling.Count(len(helpers), now)
	}
	wait := afterArrivals
	if p.Rush || p.CatchingUp > fewSuspects {
		wait = afterArrivalsInRush
	}
	arriving := now < max(p.arrivals.Last, p.dialling.Last)+wait && r.suspects.Len()-p.Starting.Len() > r.cheapToPing()
	if now < p.startAt || arriving && !r.complete || room <= 0 {
		return nil
	}
	due := p.dueSuspects(r, now)
	if arriving { // those that have no traffic to lose are most likely on their way too
		due = slices.DeleteFunc(due, func(h route.HostID) bool { return !r.up.Has(h) && r.evidence[h].reachedAt == Never })
	}
	lists := map[route.HostID][]route.HostID{} // by helper
	var drawn []route.HostID
	for i, h := range due {
		if room <= 0 || r.isSettled(h) && !p.rechecks.allow(now) {
			break
		}
		if i%pingBatch == 0 {
			drawn = p.draw(helpers)
		}
		chosen, wanted := regularHelpers(r.evidence[h], p.pingedAt.get(h), now)
		for _, helper := range append(chosen, drawn...) {
			list := lists[helper]
			_, isHelper := slices.BinarySearch(helpers, helper)
			repeat := len(list) > 0 && list[len(list)-1] == h
			if wanted > 0 && isHelper && helper != h && !repeat && len(list) < wire.MostPings {
				lists[helper] = append(list, h)
				p.pingedAt.set(h, now)
				p.hastened.Remove(h)
				wanted--
				room--
			}
		}
	}

	var orders []PingOrder
	for _, helper := range slices.Sorted(maps.Keys(lists)) {
		p.lastID++
		order := PingOrder{helper, wire.PingRequest{ID: p.lastID, Hosts: lists[helper]}}
		p.sent[order.ID] = &sentOrder{PingOrder: order, at: now}
		orders = append(orders, order)
	}
	return orders
}

// cheapToPing returns how many suspects may be pinged while hosts are arriving. Returning hosts have 3 s to learn who has died, of which
// the pings take one. So once a complete report has the suspects as down anyway, they begin when that is about one ping for each helper.
func (r *Reachability) cheapToPing() int {
	if !r.complete {
		return fewSuspects
	}
	return min(max(r.helpers/leastDeniers, fewSuspects), 4*fewSuspects)
}

// Hasten makes a suspect's next pings due.
func (p *PingScheduler) Hasten(h route.HostID) { p.hastened.Add(h) }

// dueSuspects returns the suspects to ping now, first those that have waited longest. The settled ones follow all others.
func (p *PingScheduler) dueSuspects(r *Reachability, now time.Duration) []route.HostID {
	var open, settled []route.HostID
	for h := range r.suspects.All() {
		switch last := p.pingedAt.get(h); {
		case p.Starting.Has(h):
		case last != 0 && !p.hastened.Has(h) && now-last < r.pingInterval(h, last, now):
		case r.isSettled(h):
			settled = append(settled, h)
		default:
			open = append(open, h)
		}
	}
	byWait := func(a, b route.HostID) int {
		return cmp.Or(cmp.Compare(p.pingedAt.get(a), p.pingedAt.get(b)), cmp.Compare(a, b))
	}
	slices.SortFunc(open, byWait)
	slices.SortFunc(settled, byWait)
	return append(open, settled...)
}

// isSettled reports whether a suspect is unreachable by a complete report, so that no deadline waits for its next pings.
func (r *Reachability) isSettled(h route.HostID) bool { return r.complete && r.evidence[h].unreachable }

// pingInterval returns how long after a suspect's last pings its next are due.
func (r *Reachability) pingInterval(h route.HostID, last, now time.Duration) time.Duration {
	switch e := r.evidence[h]; {
	case e.lone != 0 && r.helpers > 1 && len(e.deniers) == 0: // the others wait for a second word
		return mediumPingInterval
	case e.reachedAt >= last && e.reachedAt < r.staleBefore:
		return shortPingInterval
	case e.reachedAt >= last:
		return longPingInterval
	case r.isSettled(h): // until then, each new session waits for a ping that it can rely on
		return longPingInterval
	case len(e.deniers) == 0: // the results are on their way
		return mediumPingInterval
	case r.span(now) > failureSpan: // more pings would make the pongs slower still
		return mediumPingInterval
	}
	return shortPingInterval
}

// regularHelpers returns the helpers to ask first, and how many to ask in all. A headless
// host keeps the helpers that reach it, or it would flap if only a part of the fleet does.
func regularHelpers(e *evidence, pingedAt, now time.Duration) (regular []route.HostID, wanted int) {
	if now-e.reachedAt >= Hold {
		return nil, leastDeniers
	}
	for _, voucher := range e.vouchers {
		regular = append(regular, voucher.helper)
	}
	if e.reachedAt >= pingedAt {
		return regular, leastVouchers
	}
	return regular, leastVouchers + leastDeniers - 1
}

// HasAsked reports whether a request asked a helper to ping a host.
func (p *PingScheduler) HasAsked(helper route.HostID, request uint64, h route.HostID) bool {
	order := p.sent[request]
	return order != nil && order.Helper == helper && slices.Contains(order.Hosts, h)
}

// Take passes on a helper's result, as far as it is about pings that this helper was asked
// for. It returns the hosts that enough helpers have now reached, each with its Cursor and Unwired.
func (p *PingScheduler) Take(r *Reachability, helper route.HostID, m *wire.PingResult, now time.Duration) (confirmed []wire.Reached) {
	order := p.sent[m.ID]
	if order == nil || order.Helper != helper {
		return nil
	}
	for _, h := range order.Hosts {
		i := slices.IndexFunc(m.Reached, func(reached wire.Reached) bool { return reached.Host == h })
		if i >= 0 && !m.Reached[i].Ready && !r.complete {
			continue // an agent that is starting has as long as the reflector listens (rule 5)
		}
		if i < 0 || !m.Reached[i].Ready {
			if !order.answered {
				r.Missed(h, helper, order.at, now)
			}
			continue
		}
		r.noteRoundTrip(helper, m.Waited, now)
		p.dropPodmates(r.evidence[h], helper)
		cursor, unwired := r.Reached(m.Reached[i], helper, order.at)
		if cursor != 0 {
			confirmed = append(confirmed, wire.Reached{Host: h, Cursor: cursor, Unwired: unwired})
		}
	}
	order.answered = true
	return confirmed
}
