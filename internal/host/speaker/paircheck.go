package speaker

import (
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

const (
	// pairRounds must show a fault towards one host. By then a host that reaches nobody has found that out, and takes the blame.
	pairRounds = unansweredRounds + 4
	// watchRounds is how long a host is pinged after it was last drawn. Without an end, all of a large fleet would come to ping one broken host.
	watchRounds = 240
)

// PairCheck finds the faults that TunnelCheck cannot: those towards only some hosts, and those that spare small packets.
// Each round sends a random host a large ping. Until it answers one, that host gets a large and a small ping in every round.
// It is not safe for concurrent use.
type PairCheck struct {
	table                  *fib.Table
	random                 func() uint64
	smallToken, largeToken uint64
	watched                map[route.HostID]*watchedPeer
}

// A watchedPeer has yet to answer a large ping.
type watchedPeer struct {
	sinceDrawn   int // rounds
	silentRounds int // since it last answered a small ping
	smallRounds  int // in which it has answered one
}

// NewPairCheck returns a check that has found nothing yet.
func NewPairCheck(table *fib.Table, random func() uint64) *PairCheck {
	return &PairCheck{table: table, random: random, smallToken: random(), largeToken: random(), watched: map[route.HostID]*watchedPeer{}}
}

// Take notes a message, if it is an echo or a pong for this check.
func (c *PairCheck) Take(m wire.Message) {
	from, token := answerIn(m)
	switch peer := c.watched[from]; {
	case peer == nil:
	case token == c.largeToken:
		delete(c.watched, from)
	case token == c.smallToken && peer.silentRounds > 0:
		peer.silentRounds = 0
		peer.smallRounds++
	}
}

// Reset is for a host that cannot know which others are up, or that reaches none of them.
func (c *PairCheck) Reset() { clear(c.watched) }

// Round ends one round and begins the next. It returns the findings, and the pings to send.
func (c *PairCheck) Round() (found wire.PairFaults, pings []AddressedPing) {
	maps.DeleteFunc(c.watched, func(h route.HostID, peer *watchedPeer) bool {
		return !c.table.IsUp(h) || peer.sinceDrawn >= watchRounds
	})
	for _, h := range slices.Sorted(maps.Keys(c.watched)) {
		peer := c.watched[h]
		if peer.silentRounds >= pairRounds {
			found.Unreached = append(found.Unreached, h)
		} else if peer.smallRounds >= pairRounds {
			found.OnlySmall = append(found.OnlySmall, h)
		}
		peer.sinceDrawn++
		peer.silentRounds++
		pings = append(pings, c.ping(h, c.smallToken), c.ping(h, c.largeToken))
	}
	switch h, drawn := c.table.PeerFrom(c.random()); {
	case !drawn:
	case c.watched[h] != nil:
		c.watched[h].sinceDrawn = 0
	case len(c.watched) < wire.MostPinged:
		c.watched[h] = &watchedPeer{}
		pings = append(pings, c.ping(h, c.largeToken))
	}
	return found, pings
}

func (c *PairCheck) ping(h route.HostID, token uint64) AddressedPing {
	addr, _ := c.table.AddrOf(h)
	return AddressedPing{Ping: wire.Ping{Token: token, To: h}, Addr: addr, Large: token == c.largeToken}
}
