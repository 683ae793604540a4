package speaker

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A checker is the tunnel check of host 1, in a fleet that is all up.
type checker struct {
	*TunnelCheck
	seen  TunnelCounts
	pings int
}

func newChecker(size int) *checker {
	var hosts []route.Host
	var up route.HostSet
	for id := route.HostID(1); int(id) <= size; id++ {
		hosts = append(hosts, route.Host{ID: id, Seq: 1, Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(id >> 8), byte(id)}), 4790)})
		up.Add(id)
	}
	table := fib.New(1, 0)
	table.Apply(&wire.Update{To: 1, Snapshot: true, Objects: route.ObjectsOf(nil, hosts)})
	table.SetUp(up)
	return &checker{TunnelCheck: NewTunnelCheck(table, rand.New(rand.NewPCG(1, 2)).Uint64)}
}

// run does some rounds, and returns what the last has found.
func (c *checker) run(rounds int, network func(AddressedPing)) (found wire.SelfCheck) {
	for range rounds {
		var pings []AddressedPing
		found, pings = c.Round(c.seen)
		for _, ping := range pings {
			c.pings++
			network(ping)
		}
	}
	return found
}

func (c *checker) answer(ping AddressedPing) {
	c.dropInput(ping)
	c.seen.Passed++
	if from, ok := c.Answered(&ping.Ping); ok {
		c.Take(from)
	}
}

func (c *checker) lose(AddressedPing)   { c.seen.Sent++ }
func (c *checker) refuse(AddressedPing) { c.seen.Refused++ }

func (c *checker) dropInput(AddressedPing) {
	c.seen.Sent++
	c.seen.Arrived++
}

func TestATunnelCheckNamesWhereItsPingsEnd(t *testing.T) {
	for _, size := range []int{2, 40_000} {
		c := newChecker(size)
		for fault, network := range map[wire.Fault]func(AddressedPing){wire.InputBlocked: c.dropInput, wire.OutputBlocked: c.refuse, wire.Unanswered: c.lose} {
			if found := c.run(2, network); found.Fault != wire.NoFault {
				t.Errorf("one lost ping is taken for %v", found.Fault)
			}
			if found := c.run(unansweredRounds, network); found.Fault != fault {
				t.Errorf("among %d hosts it finds %+v, and not %v", size, found, fault)
			}
			if found := c.run(2, c.answer); found.Fault != wire.NoFault {
				t.Errorf("%v outlasts an answer", found.Fault)
			}
		}
		c.pings = 0
		c.run(100, c.answer)
		if c.pings != 100 {
			t.Errorf("100 rounds among %d hosts take %d pings", size, c.pings)
		}
	}
}

func TestATunnelCheckDoesNotBlameItsHostForOthers(t *testing.T) {
	c := newChecker(1000)
	c.run(1, c.answer)
	sound := c.lastGood
	for range 100 {
		found := c.run(1, func(ping AddressedPing) {
			if ping.To == sound {
				c.answer(ping)
			}
		})
		if found.Fault != wire.NoFault {
			t.Fatalf("with one sound peer left, it finds %v", found.Fault)
		}
	}

	c = newChecker(2)
	c.run(unansweredRounds, c.lose)
	c.table.SetUp(route.HostSet{0b10})
	if found := c.run(1, c.lose); found.Fault != wire.NoFault {
		t.Errorf("with its only peer down, it finds %v", found.Fault)
	}
}

// Its peers may be blocked too, and then send it nothing for a round. They would be blamed if it took its word back.
func TestAFirewallStaysBlamedUntilAPacketPassesIt(t *testing.T) {
	c := newChecker(4)
	for range 2 * unansweredRounds {
		c.run(1, c.dropInput)
		c.run(1, c.lose)
	}
	if found := c.run(2, c.lose); found.Fault != wire.InputBlocked {
		t.Errorf("after a round in which nothing arrived, it finds %q", found.Fault)
	}
	c.seen.Passed++
	if found := c.run(1, c.lose); found.Fault != wire.Unanswered {
		t.Errorf("once another host's ping has passed, it finds %q", found.Fault)
	}
}
