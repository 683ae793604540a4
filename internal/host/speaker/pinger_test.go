package speaker

import (
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestAPingerReportsOnlyPongsThatHaveItsTokens(t *testing.T) {
	table := fib.New(1, 0)
	addr := func(h byte) netip.AddrPort { return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, h}), 4790) }
	table.Apply(&wire.Update{To: 3, Objects: route.ObjectsOf(nil, []route.Host{{ID: 2, Seq: 1, Addr: addr(2)}, {ID: 3, Seq: 2, Addr: addr(3)}, {ID: 4, Seq: 3, Addr: addr(4)}})})
	var token uint64
	p := NewPinger(table, func() uint64 { token++; return token }, nil)
	pong := func(token uint64, h route.HostID) { p.Take(&wire.Pong{Token: token, Reached: wire.Reached{Host: h}}) }

	round := p.Begin(&wire.PingRequest{ID: 7, Hosts: []route.HostID{2, 3, 4, 9}})
	if len(round.Pings) != 3 || round.Pings[1].Ping != (wire.Ping{Token: 2, To: 3}) || round.Pings[1].Addr != addr(3) {
		t.Fatalf("it pings %+v", round.Pings)
	}
	expect := func(want *wire.PingResult, wantAgain time.Duration) {
		t.Helper()
		got, again := p.Result(round)
		if !reflect.DeepEqual(got, want) || again != wantAgain {
			t.Errorf("the result is %+v, and the next is due in %v", got, again)
		}
	}
	const ms = time.Millisecond
	pong(1, 2)
	pong(1, 2)  // a copy
	pong(2, 4)  // with another host's token
	pong(99, 4) // with a guess
	expect(&wire.PingResult{ID: 7, Waited: 200 * ms, Reached: []wire.Reached{{Host: 2}}}, 200*ms)
	expect(nil, 200*ms)
	expect(nil, 200*ms)
	pong(2, 3)
	expect(&wire.PingResult{ID: 7, Waited: 800 * ms, Reached: []wire.Reached{{Host: 3}}}, 800*ms)
	expect(nil, 1600*ms)
	expect(nil, 0)
	if p.waiting != nil {
		t.Errorf("it still waits for %v", p.waiting)
	}
}

func TestAHostAnswersOnlyPingsForItself(t *testing.T) {
	s := New(1, fib.New(1, 0), roster.Roster{})
	if pong := s.Pong(&wire.Ping{Token: 5, To: 2}); pong != nil {
		t.Errorf("it answers for another host: %+v", pong)
	}
	if pong := s.Pong(&wire.Ping{Token: 5, To: 1}); !reflect.DeepEqual(*pong, wire.Pong{Token: 5, Reached: wire.Reached{Host: 1}}) {
		t.Errorf("a host that is not ready answers %+v", pong)
	}
}

func TestAHelperJoinsAFewPagesOfOneState(t *testing.T) {
	var all wire.Spans
	for seq := range route.Seq(2 * wire.MostSpans * (wire.MostPages + 1)) {
		all = append(all, seq+1)
	}
	for changesAt, wantPages := range map[int]int{0: wire.MostPages, 3: 2} {
		table := fib.New(1, 0)
		table.Apply(&wire.Update{To: 1, Snapshot: true, Objects: route.ObjectsOf(nil, []route.Host{{ID: 2, Seq: 1, Addr: netip.MustParseAddrPort("192.0.2.2:4790")}})})
		var token uint64
		p := NewPinger(table, func() uint64 { token++; return token }, nil)
		round := p.Begin(&wire.PingRequest{Hosts: []route.HostID{2}})
		for n, ping := 1, &round.Pings[0].Ping; ping != nil; n++ {
			pong := &wire.Pong{Token: ping.Token, Reached: wire.Reached{Host: 2, Ready: true, Cursor: 9000, Unwired: all.Page(ping.From)}}
			if ping = nil; n == changesAt {
				pong.Cursor--
			}
			for _, m := range p.Take(pong) {
				ping = m.(*wire.Ping)
			}
		}
		result, again := p.Result(round)
		if got := result.Reached[0].Unwired; !slices.Equal(got, all[:2*wire.MostSpans*wantPages+1]) || again != 0 || p.waiting != nil {
			t.Errorf("with another cursor in pong %d, it reports %d bounds, and awaits %d pongs", changesAt, len(got), len(p.waiting))
		}
	}
}

// Bug 233. Their confirmations are not fed, as they came with the reflector's intent.
func TestAHostAsksAgainForTheRoutesOfHeadlessHostsInANewEpoch(t *testing.T) {
	s := newScript()
	s.do("boot")
	s.Receive(1, &wire.Verdicts{Sound: true, Informed: true, Complete: true, Up: route.HostSet{0b10110}, Headless: route.HostSet{0b1000}}, s.now)
	s.do("report 2 1 2 4")
	for range 70 {
		s.do("tick")
	}
	seq, _ := route.Epoch(1).Start()
	u := message([]string{"snapshot"}, []route.Seq{seq + 1}).(*wire.Update)
	u.Routes.Add(route.Route{Key: keyOf(7), Seq: seq + 1, Host: 3, State: route.Owed})
	s.Receive(1, u, s.now)
	if sent := s.do("tick; tick"); !strings.Contains(sent, "refresh") {
		t.Errorf("after a second it sends %s", sent)
	}
}

// Bug 316. A reflector that has restarted does not feed the confirmation either.
func TestAHostAsksForTheRoutesOfOneThatWasDownAndIsHeadless(t *testing.T) {
	s := newScript()
	s.do("boot; report 1 1 2 4; report 2 1 2 4; update 1 1 7 7")
	for range 70 {
		s.do("tick")
	}
	s.Receive(1, &wire.Verdicts{Sound: true, Informed: true, Complete: true, Up: route.HostSet{0b10110}, Headless: route.HostSet{0b1000}}, s.now)
	if sent := s.do("tick; tick"); !strings.Contains(sent, "refresh [7]") {
		t.Errorf("after a second it sends %s", sent)
	}
}

// Bug 322. The hosts that it takes to be up may have been removed long before the restore.
func TestAHelperOfAnEarlierEpochTellsNobodyWhoIsUp(t *testing.T) {
	restored, _ := route.Epoch(1).RestoredStart()
	for cursor, want := range map[route.Seq]bool{1: true, restored: false} {
		table := fib.New(1, 0)
		table.Apply(&wire.Update{To: 1, Snapshot: true, Objects: route.ObjectsOf(nil, []route.Host{{ID: 2, Seq: 1, Addr: netip.MustParseAddrPort("192.0.2.2:4790")}})})
		table.SetUp(route.HostSet{0b110})
		p := NewPinger(table, func() uint64 { return 7 }, nil)
		p.Begin(&wire.PingRequest{Hosts: []route.HostID{2}})
		replies := p.Take(&wire.Pong{Token: 7, Reached: wire.Reached{Host: 2, Ready: true, Cursor: cursor}})
		if told := slices.ContainsFunc(replies, func(m wire.Message) bool { _, is := m.(*wire.HostsUp); return is }); told != want {
			t.Errorf("for a host at seq %d, it tells who is up: %v", cursor, told)
		}
	}
}
