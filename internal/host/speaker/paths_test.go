package speaker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A podded is host 3, with the reflectors 1 to 3. It prefers reflector 1. The edge 10*p+r serves reflector r.
type podded struct {
	*Speaker
	t     *testing.T
	now   time.Duration
	links map[uint32]*pathLink // the latest, by reflector
}

type pathLink struct {
	ended         error
	subscriptions int // how often the host has asked for the feed
}

func (l *pathLink) Queue(frame []byte) {
	m, _ := new(wire.Decoder).Decode(frame)
	if m, ok := m.(*wire.Subscribe); ok && m.On {
		l.subscriptions++
	}
}

func (*pathLink) Backlog() int        { return 0 }
func (*pathLink) Level() level.Level  { return level.Highest }
func (l *pathLink) Abort(cause error) { l.ended = cause }

func podOf(name string, version uint64, edges ...uint32) roster.Pod {
	p := roster.Pod{Name: name, Version: version, Hosts: roster.IDsOf(3)}
	for _, id := range edges {
		p.Edges = append(p.Edges, roster.Edge{Name: fmt.Sprint("edge-", id), ID: id, Reflector: fmt.Sprint(id % 10)})
	}
	return p
}

// newPodded returns a host that is ready, and has a session with each reflector by its pod's path.
func newPodded(t *testing.T, pod roster.Pod) *podded { return newPoddedAs(t, 3, pod) }

func newPoddedAs(t *testing.T, id route.HostID, pod roster.Pod) *podded {
	h := &podded{Speaker: New(id, fib.New(id, 0), rosterOf(0, 1, 2, 3)), t: t, now: time.Minute, links: map[uint32]*pathLink{}}
	h.HoldPod(pod)
	for i := range 3 {
		h.connect(uint32(i+1), h.edgeFor(i))
	}
	h.tell(1, &wire.Confirmed{})
	if !h.Ready() || !h.Fed(h.now) {
		t.Fatal("the host is not ready and well fed")
	}
	return h
}

func (h *podded) connect(reflector, edge uint32) *pathLink {
	link := new(pathLink)
	h.ConnectVia(reflector, edge, link, h.now)
	if link.ended == nil {
		h.links[reflector] = link
		h.tell(reflector, &wire.Assign{Greeting: true})
		h.tell(reflector, &wire.Verdicts{Sound: true, Informed: true, Complete: true, Up: route.HostSet{8}})
		h.tell(reflector, &wire.Keepalive{})
	}
	return link
}

func (h *podded) tell(reflector uint32, m wire.Message) {
	if err := h.Receive(reflector, m, h.now); err != nil {
		h.t.Fatal(err)
	}
}

// pass lets time go by, in which only some reflectors are heard.
func (h *podded) pass(d time.Duration, heard ...uint32) {
	for end := h.now + d; h.now < end; {
		h.now += 100 * time.Millisecond
		for _, reflector := range heard {
			if h.HasSession(reflector) {
				h.tell(reflector, &wire.Keepalive{Spin: h.sessions[reflector-1].roundTrip.spin})
			}
		}
		h.Tick(h.now)
	}
}

// expect checks each reflector's session: its edge, "direct" or "-". It has a "!" if the host would now dial that reflector itself.
func (h *podded) expect(want string) {
	h.t.Helper()
	var got []string
	for i, session := range h.sessions {
		id, word := uint32(i+1), "-"
		if session != nil && session.edge == Direct {
			got = append(got, "direct")
			continue
		} else if session != nil {
			word = fmt.Sprint(session.edge)
		}
		if h.DirectWait(id, h.now) <= 0 {
			word += "!"
		}
		got = append(got, word)
	}
	if strings.Join(got, " ") != want {
		h.t.Fatalf("the paths are %q, want %q", strings.Join(got, " "), want)
	}
}

func TestOnlyAHostThatIsNotWellFedFallsBack(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	h.Disconnect(1, h.now)
	h.Disconnect(2, h.now)
	h.pass(time.Minute, 3)
	h.expect("- - 13")

	h.pass(quiet - 100*time.Millisecond)
	h.expect("- - 13")
	h.pass(100 * time.Millisecond) // the last edge has frozen, and its session still stands
	h.expect("-! -! 13!")

	h.FallingBack(h.now)
	h.expect("- - 13")
	frozen := h.links[3]
	h.connect(3, Direct)
	h.pass(time.Minute, 3)
	h.expect("- - direct")
	if frozen.ended == nil || h.Uses(3, frozen) {
		t.Error("the frozen session was not ended")
	}
}

func TestAReflectorThatReachesNoMajorityIsNotDialledTwice(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	h.Disconnect(3, h.now)
	h.tell(1, &wire.Verdicts{Sound: true})
	h.tell(2, &wire.Verdicts{Sound: true})
	h.expect("11 12 -!") // which may be the one that still does
	if h.connect(1, Direct).ended == nil {
		t.Error("a direct session took the place of a working edge")
	}
}

func TestEdgesGoFirstAtAStartAndAfterAnOutage(t *testing.T) {
	h := &podded{Speaker: New(3, fib.New(3, 0), rosterOf(0, 1, 2, 3)), t: t}
	h.HoldPod(podOf("east", 1, 11, 12, 13))
	h.expect("- - -")
	h.pass(edgesFirstAtStart)
	h.expect("-! -! -!")
	h.ReflectorBack(2, h.now)
	h.expect("-! - -!")
	h.pass(edgesFirst)
	h.expect("-! -! -!")
}

func TestAHostReturnsToItsEdgesAndAlwaysHasAFeed(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	for reflector := range uint32(3) {
		h.Disconnect(reflector+1, h.now)
	}
	h.connect(1, Direct)
	h.connect(2, 12)
	h.pass(time.Minute, 1, 2)
	h.expect("direct 12 -") // one edge would leave it no standby
	h.connect(3, 13)
	h.Tick(h.now)
	h.expect("- 12 13")
	if h.FeedEdge() == "" {
		t.Error("no edge took the feed over")
	}
}

func TestAHostMovesBetweenPods(t *testing.T) {
	h := newPodded(t, podOf("", 0))
	h.tell(1, &wire.Pod{Pod: podOf("east", 5, 11, 12, 13)})
	if !(h.MoveWait(1, h.now) > 0 && h.MoveWait(1, h.now) <= quiet) {
		t.Error("the feed's session moves at once")
	}
	h.connect(2, 12)
	h.connect(3, 13)
	h.pass(2*moveSpread, 1, 2, 3)
	h.expect("direct 12 13")
	h.connect(1, 11)

	// Neither an older statement counts, nor one for other hosts.
	others := podOf("west", 9, 21)
	others.Hosts = roster.IDsOf(4)
	h.tell(1, &wire.Pod{Pod: others})
	h.tell(1, &wire.Pod{Pod: podOf("west", 4, 21)})
	if h.connect(1, 21).ended == nil || h.connect(1, 12).ended == nil {
		t.Fatal("the host took an edge that is not its own for that reflector")
	}

	h.tell(1, &wire.Pod{Pod: podOf("west", 6, 21, 22, 23)})
	h.connect(2, 22)
	h.pass(roster.LeaveGrace-time.Second, 1, 2, 3)
	h.expect("11 22 13")
	h.pass(time.Second, 1, 2, 3)
	h.expect("- 22 -")

	h.tell(2, &wire.Pod{Pod: podOf("", 7)})
	h.pass(3*moveSpread, 2)
	h.expect("-! 22! -!")
}

func TestARemovedEdgeIsLeftAtOnce(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	h.tell(2, &wire.Pod{Pod: podOf("east", 2, 12, 13)})
	h.pass(5*time.Second, 2, 3)
	h.expect("- 12 13") // two edges are enough
	h.tell(2, &wire.Pod{Pod: podOf("east", 3, 13)})
	h.pass(5*time.Second, 3)
	h.expect("-! -! 13")
}
