package lineage_test

import (
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/relay"
)

var oneOfEach = roster.Roster{
	Version:    1,
	Controls:   roster.Members{{Name: "c", ID: 1, Addr: "c:1"}},
	Reflectors: roster.Members{{Name: "r", ID: 1, Addr: "r:1"}},
}

// A pair is a reflector and a host that has just restarted. The test plays the control server.
type pair struct {
	t    *testing.T
	now  time.Duration
	host *speaker.Speaker

	reflector           *relay.Relay
	control, session    relay.Session
	toHost, toReflector *link
}

func newPair(t *testing.T) *pair {
	p := &pair{t: t, host: speaker.New(1, fib.New(1, 1), oneOfEach)}
	p.startReflector()
	return p
}

// startReflector replaces the reflector with one that has only an image of the older history.
func (p *pair) startReflector() {
	p.reflector = relay.New(relay.Config{ID: 1, Roster: oneOfEach, Logger: slog.New(slog.DiscardHandler)}, p.now)
	p.control = p.reflector.AddControl(1, new(link), p.now)
	p.fromControl(&grown)
	p.fromControl(&wire.Image{Seq: grown.Seq, Objects: route.ObjectsOf(nil, []route.Host{{ID: 1, Addr: netip.MustParseAddrPort("192.0.2.1:4790")}})})
}

func (p *pair) fromControl(m wire.Message) { p.reflector.Receive(p.control, m, p.now) }

func (p *pair) connect() {
	p.toHost = new(link)
	p.toReflector = new(link)
	p.session = p.reflector.AddHost(1, p.toHost, p.now)
	p.host.Connect(1, p.toReflector, p.now)
	p.passUp()
}

func (p *pair) passUp() {
	for _, m := range p.toReflector.got {
		p.reflector.Receive(p.session, m, p.now)
	}
	p.toReflector.got = nil
}

// becomesReady runs the two for 3 s, and reports whether the host said that it is ready.
func (p *pair) becomesReady() (ready bool) {
	for range 60 {
		p.now += 50 * time.Millisecond
		p.fromControl(&wire.Keepalive{})
		p.reflector.Tick(p.now)
		for _, m := range p.toHost.got {
			err := p.host.Receive(1, m, p.now)
			if err != nil {
				p.t.Fatal(err)
			}
		}
		p.toHost.got = nil
		p.host.Tick(p.now)
		for _, m := range p.toReflector.got {
			progress, ok := m.(*wire.Progress)
			ready = ready || ok && progress.Ready
		}
		p.passUp()
	}
	return ready
}

// The reflector that restarts is sent the image first, and the halt only when the
// control server has replayed its log that far.
func TestAHostThatRestartsInAHaltStaysNotReadyWhenTheReflectorRestartsToo(t *testing.T) {
	p := newPair(t)
	p.host.Recall(grown.Seq+1, 0)
	p.fromControl(&wire.Confirmed{ID: 1, Seq: grown.Seq})
	p.fromControl(&wire.Halt{Seq: grown.Seq})
	p.connect()
	if p.becomesReady() {
		t.Fatal("the host became ready during the halt")
	}

	p.host.Disconnect(1, p.now)
	p.startReflector()
	p.connect()
	if p.becomesReady() {
		t.Error("the host became ready, from a reflector that had not yet heard of the halt")
	}
}

// The older history has grown past the seq that the agent recalls, and has not yet been halted.
func TestARestartedAgentTakesNoOtherHistoryHoweverLong(t *testing.T) {
	for _, held := range []wire.Checkpoint{lost, grown} {
		p := newPair(t)
		p.host.Recall(held.Seq, 0)
		p.host.RecallHistory(route.Lineage{Checkpoint: held.Checkpoint, Branches: held.Branches})
		p.fromControl(&wire.Confirmed{ID: 1, Seq: grown.Seq})
		p.connect()
		if ready := p.becomesReady(); ready != (held.Branch == grown.Branch) {
			t.Errorf("the host recalls branch %d and is offered %d; it is ready: %v", held.Branch, grown.Branch, ready)
		}
	}
}

func TestAHaltStopsTheFeedToAHostThatIsNotYetReady(t *testing.T) {
	for _, halt := range []bool{false, true} {
		p := newPair(t)
		p.host.Recall(1, 0) // or it would wait for a leader, whatever the reflector said
		p.fromControl(&wire.Confirmed{ID: 1, Seq: grown.Seq})
		p.connect()
		if halt {
			p.fromControl(&wire.Halt{Seq: grown.Seq})
		}
		ready := p.becomesReady()
		if ready == halt {
			t.Errorf("halted: %v, but the host is ready: %v", halt, ready)
		}
	}
}
