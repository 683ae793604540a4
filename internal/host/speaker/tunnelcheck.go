package speaker

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

const (
	// blockedRounds must show that this host's own kernel drops the tunnel's packets.
	blockedRounds = 2
	// unansweredRounds in a row must go unanswered. By then a dead host is no longer up.
	unansweredRounds = 10
	// retryPings go out in a round that follows one with no answer. Any other round has one.
	retryPings = 3
)

// TunnelCounts are running totals of the pings and pongs that a host has seen, its own and others'.
type TunnelCounts struct {
	Sent    uint64 // those that the kernel has taken from the agent
	Refused uint64 // those that it has not
	Arrived uint64 // those that have reached the machine, before its firewall
	Passed  uint64 // those that have come through the firewall
}

// TunnelCheck finds out whether a host's tunnel works, by pinging a random host that is up in each round.
// Any answer clears it, however late. It counts rounds and not time, so a host that stalls raises no alarm.
// It is not safe for concurrent use.
type TunnelCheck struct {
	table  *fib.Table
	random func() uint64
	token  uint64 // of all its pings

	counts   TunnelCounts   // at the start of this round
	lastGood route.HostID   // the host that answered last
	pinged   []route.HostID // since then
	failed   int            // rounds since then
	suspect  wire.Fault     // what the counts have shown in the latest of those
	shown    int            // and in how many
}

// NewTunnelCheck returns a check that has found nothing yet.
func NewTunnelCheck(table *fib.Table, random func() uint64) *TunnelCheck {
	return &TunnelCheck{table: table, random: random, token: random()}
}

// Answered reports whether a message is an echo or a pong for this check, and from which host. It may be called concurrently.
func (c *TunnelCheck) Answered(m wire.Message) (from route.HostID, ok bool) {
	from, token := answerIn(m)
	return from, from != 0 && token == c.token
}

// answerIn returns the host and the token of an echo or a pong, or else zeros.
func answerIn(m wire.Message) (from route.HostID, token uint64) {
	switch m := m.(type) {
	case *wire.Ping:
		return m.To, m.Token
	case *wire.Pong:
		return m.Host, m.Token
	}
	return 0, 0
}

// Take notes such an answer.
func (c *TunnelCheck) Take(from route.HostID) {
	c.lastGood = from
	c.Reset()
}

// Reset forgets the failures so far. It is also for a host that cannot know which others are up.
func (c *TunnelCheck) Reset() {
	c.pinged = nil
	c.failed = 0
	c.shown = 0
}

// Round ends one round and begins the next. It returns the findings, and the pings to send.
func (c *TunnelCheck) Round(counts TunnelCounts) (found wire.SelfCheck, pings []AddressedPing) {
	c.pinged = slices.DeleteFunc(c.pinged, func(h route.HostID) bool { return !c.table.IsUp(h) })
	if len(c.pinged) == 0 {
		c.Reset()
	} else {
		c.noteFailure(counts)
	}
	c.counts = counts

	switch {
	case c.shown >= blockedRounds:
		found.Fault = c.suspect
	case c.failed >= unansweredRounds:
		found = wire.SelfCheck{Fault: wire.Unanswered, Pinged: slices.Clone(c.pinged)}
	}
	for _, h := range c.choose() {
		addr, _ := c.table.AddrOf(h)
		pings = append(pings, AddressedPing{Ping: wire.Ping{Token: c.token, To: h}, Addr: addr})
		if len(c.pinged) < wire.MostPinged && !slices.Contains(c.pinged, h) {
			c.pinged = append(c.pinged, h)
		}
	}
	return found, pings
}

// noteFailure looks for the cause of a round without an answer.
func (c *TunnelCheck) noteFailure(now TunnelCounts) {
	c.failed++
	cause := wire.NoFault
	switch {
	case now.Refused > c.counts.Refused && now.Sent == c.counts.Sent:
		cause = wire.OutputBlocked
	case now.Arrived > c.counts.Arrived && now.Passed == c.counts.Passed:
		cause = wire.InputBlocked
	case c.suspect == wire.InputBlocked && now.Passed == c.counts.Passed:
		return // nothing has arrived, which says nothing new of the firewall
	}
	if cause != c.suspect {
		c.suspect = cause
		c.shown = 0
	}
	if cause != wire.NoFault {
		c.shown++
	}
}

// choose returns the hosts to ping. After a failure they include the one that answered last,
// so that a sound host among many broken ones keeps its proof.
func (c *TunnelCheck) choose() (hosts []route.HostID) {
	draws := 1
	if c.failed > 0 {
		draws = retryPings
		if c.table.IsUp(c.lastGood) {
			hosts = append(hosts, c.lastGood)
		}
	}
	for range draws {
		h, found := c.table.PeerFrom(c.random())
		if found && !slices.Contains(hosts, h) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}
