package relay

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A sink is a host that takes whatever it is sent.
type sink struct{}

func (sink) Queue([]byte)       {}
func (sink) Backlog() int       { return 0 }
func (sink) Level() level.Level { return level.Highest }
func (sink) Abort(error)        {}

func (s *stage) mark(seq route.Seq) {
	s.control.say(&wire.Changes{Changes: []route.Change{{Seq: seq, Key: route.KeyOf(1, uint32(seq%60_000)), Effect: route.SetMarker}}})
}

// A follower is a host that keeps a real table.
type follower struct {
	sink
	*fib.Table
	largest []byte
	err     error
}

func (f *follower) Queue(frame []byte) {
	if m, _ := new(wire.Decoder).Decode(frame); isA[*wire.Update](m) {
		if f.err = cmp.Or(f.err, f.Apply(m.(*wire.Update))); len(frame) > len(f.largest) {
			f.largest = frame
		}
	}
}

func TestHostsBackFromALongCutShareOneUpdate(t *testing.T) {
	// Their cursors differ a little, and the first to return need not be the furthest behind.
	for _, cursors := range [][]route.Seq{{3000, 3001, 3002}, {3300, 3150, 3000}} {
		followers := returnFromALongCut(t, cursors...)
		for i, f := range followers {
			if &f.largest[0] != &followers[0].largest[0] {
				t.Errorf("of the hosts at %v, the one at %d got an update of its own", cursors, cursors[i])
			}
		}
	}
}

func TestAHostIsNotSentASpanThatStartsAboveItsCursor(t *testing.T) {
	returnFromALongCut(t, 9000, 3000)
}

// returnFromALongCut has hosts with these cursors subscribe in turn, and checks their tables.
func returnFromALongCut(t *testing.T, cursors ...route.Seq) []*follower {
	s := newStage()
	followers := make([]*follower, len(cursors))
	seq := route.Seq(11)
	for ; seq < 20_000; seq++ {
		s.mark(seq)
		if i := slices.Index(cursors, seq); i >= 0 {
			followers[i] = &follower{Table: fib.New(1, 0)}
			followers[i].Apply(s.relay.rib.Snapshot())
		}
	}
	snapshots := s.relay.Counters.Snapshot
	for i, f := range followers {
		s.mark(seq + route.Seq(i))
		h := s.relay.AddHost(route.HostID(4+i), f, s.now)
		s.relay.Receive(h, &wire.Open{}, s.now)
		s.relay.Receive(h, &wire.Subscribe{On: true, Cursor: f.Cursor()}, s.now)
		if p := f.Progress(); f.err != nil || p.Cursor != s.relay.rib.Cursor() || s.relay.rib.Contradicts(p.Cursor, p.Digest) {
			t.Errorf("the host at %d ends with %+v, %v", cursors[i], p, f.err)
		}
	}
	if s.relay.Counters.Snapshot != snapshots {
		t.Error("they were sent the whole table, although the history reaches their cursors")
	}
	return followers
}

// BenchmarkSummaryWhileCutFromTheIntent is what a peer's summary costs a reflector
// that has been holding announcements for minutes.
func BenchmarkSummaryWhileCutFromTheIntent(b *testing.B) {
	s := newStage()
	peer := s.relay.AddPeer(2, sink{}, s.now)
	for seq := range route.Seq(route.HistoryLimit) {
		m := claim(11+seq, 2)
		m.Path = wire.Path{2}
		s.relay.Receive(peer, m, s.now)
	}
	for b.Loop() {
		s.relay.Receive(peer, &wire.Summary{Path: wire.Path{2}, Cursor: route.HistoryLimit}, s.now)
	}
}

// BenchmarkReturnFromALongCut has one reflector's share of 4,000 hosts come back
// after five minutes of the peak, while changes go on.
func BenchmarkReturnFromALongCut(b *testing.B) {
	const hosts, missed = 1333, 90_000
	s := newStage()
	seq := route.Seq(10)
	change := func() { seq++; s.mark(seq) }
	for range missed {
		change()
	}
	for b.Loop() {
		for id := range route.HostID(hosts) {
			if id%4 == 0 {
				change()
			}
			s.now += 750 * time.Microsecond
			h := s.relay.AddHost(4+id, sink{}, s.now)
			s.relay.Receive(h, &wire.Open{}, s.now)
			s.relay.Receive(h, &wire.Subscribe{On: true, Cursor: 2000 + route.Seq(id%8)}, s.now)
			s.relay.Tick(s.now)
		}
	}
}
