package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// twoPods is a stage with two hosts behind the edge east, and three behind west.
type twoPods struct {
	*stage
	t          *testing.T
	east, west *Edge
	inEast     []*puppet
	inWest     []*puppet
	expected   int
}

func newTwoPods(t *testing.T) *twoPods {
	s := &twoPods{stage: newStage(), t: t, expected: -1}
	s.relay.ExpectFallbacks = func(hosts int) { s.expected = hosts }
	s.relay.takePods(roster.Pods{Version: 1, Pods: []roster.Pod{
		{Name: "east", Version: 1, Hosts: roster.IDsOf(11, 12), Edges: []roster.Edge{{ID: 1, Reflector: s.relay.name()}}},
		{Name: "west", Version: 1, Hosts: roster.IDsOf(13, 14, 15), Edges: []roster.Edge{{ID: 2, Reflector: s.relay.name()}}},
	}}.WithDirect())
	s.east = s.relay.AddEdge(1, s.now)
	s.west = s.relay.AddEdge(2, s.now)
	s.inEast = []*puppet{s.connectOn(s.east, 11), s.connectOn(s.east, 12)}
	s.inWest = []*puppet{s.connectOn(s.west, 13), s.connectOn(s.west, 14), s.connectOn(s.west, 15)}
	s.check("while all speak", 0, slices.Concat(s.inEast, s.inWest), s.east, s.west)
	return s
}

// check lets only some hosts and edges speak, for as long as a host waits before it falls back.
func (s *twoPods) check(when string, want int, hosts []*puppet, edges ...*Edge) {
	s.hosts = hosts
	s.passHearing(time.Second, edges...)
	if s.expected != want {
		s.t.Errorf("%s, %d hosts are expected, and not %d", when, s.expected, want)
	}
}

// Bug 770.
func TestTheHostsOfALostEdgeAreExpectedToFallBack(t *testing.T) {
	s := newTwoPods(t)
	s.check("while one edge is frozen", 3, s.inEast, s.east)
	s.relay.RemoveEdge(s.east, s.now)
	s.check("once that has thawed and the other has died", 2, s.inWest, s.west)
}

// Bug 770. TestAFleetThatLosesEveryEdgeIsFedInTime, in package session, shows that hosts which are expected get in within 3 s.
func TestHostsThatAreCutFromLiveEdgesAreExpectedToFallBack(t *testing.T) {
	s := newTwoPods(t)
	s.check("with one host cut off", 1, slices.Concat(s.inEast, s.inWest[1:]), s.east, s.west)
	s.check("with all cut off", 5, nil, s.east, s.west)
}
