package control

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/admission"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// mute is a reflector with no socket, which a test speaks for. It keeps the verdicts that it is sent.
type mute struct {
	session  *publisher.Session
	verdicts *wire.Verdicts
}

func (*mute) Backlog() int       { return 0 }
func (*mute) Level() level.Level { return level.Highest }
func (*mute) Abort(error)        {}
func (r *mute) Queue(frame []byte) {
	if wire.Holds[*wire.Verdicts](frame) {
		r.verdicts = must(new(wire.Decoder).Decode(frame)).(*wire.Verdicts)
	}
}

// neverSilent is a time of arrival that keeps a mute's session from timing out.
const neverSilent = time.Hour

func (f *fleet) join(r *mute) {
	members := roster.Roster{Version: 1, Reflectors: roster.Members{{Name: "reflector-1", ID: 1}}}
	f.update(func(p *publisher.Publisher) {
		p.Publish(intent.New().History(), members)
		r.session = p.Add("reflector-1", 1, r, neverSilent)
		p.Receive(r.session, &wire.Open{Cursor: route.MaxSeq}, neverSilent)
	})
}

func (f *fleet) receive(r *mute, m wire.Message) {
	f.update(func(p *publisher.Publisher) { p.Receive(r.session, m, neverSilent) })
}

func (f *fleet) leave(r *mute)                   { f.update(func(p *publisher.Publisher) { p.Remove(r.session) }) }
func (f *fleet) judge(r *mute, m *wire.Verdicts) { f.receive(r, m) }
func (f *fleet) report(r *mute, m *wire.Report)  { f.receive(r, m) }

func TestConvergedSeq(t *testing.T) {
	f, a, b := newFleet(nil), new(mute), new(mute)
	f.register([]route.HostID{1, 2})
	for _, step := range []struct {
		what      string
		do        func()
		converged uint64
		down      bool // host 2
	}{
		{"no reflector is heard", func() {}, 0, false},
		{"a reflector has just started", func() { f.join(a); f.judge(a, &wire.Verdicts{Sound: true}) }, 0, false},
		{"one host is heard, the other unknown", func() { f.report(a, settled(5, 1)) }, 0, false},
		{"the other is down", func() { f.judge(a, verdicts(1)) }, 5, true},
		{"a second reflector hears it", func() { f.join(b); f.judge(b, verdicts(1, 2)); f.report(b, settled(3, 1, 2)) }, 3, false},
		{"the best report counts", func() { f.report(b, settled(6, 2)) }, 5, false},
		{"it is owed a route", func() { f.report(b, &wire.Report{Hosts: []wire.HostReport{{Host: 2, Cursor: 9, Settled: 4}}}) }, 4, false},
		{"its session ends", func() { f.report(b, &wire.Report{Hosts: []wire.HostReport{{Host: 2, Gone: true}}}) }, 4, false},
		{"no host is up", func() { f.judge(a, verdicts()); f.judge(b, verdicts()) }, 4, true},
		{"nobody stands by that", func() { f.leave(a); f.leave(b) }, 4, false},
	} {
		step.do()
		if got := f.status(10).ConvergedSeq; got != step.converged || f.tally.Down(2) != step.down {
			t.Fatalf("%s: converged at %d with host 2 down %v, want %d and %v", step.what, got, f.tally.Down(2), step.converged, step.down)
		}
	}
}

func TestWhoSetsThePace(t *testing.T) {
	f, r := newFleet(nil), new(mute)
	var hosts []route.HostID
	for h := range route.HostID(100) {
		hosts = append(hosts, h+1)
	}
	f.register(hosts)
	var g admission.Gauge
	for _, step := range []struct {
		what      string
		do        func()
		confirmed route.Seq
	}{
		{"no host has been heard yet", func() { f.join(r) }, 900},
		{"all are behind", func() { f.judge(r, verdicts(hosts...)); f.report(r, settled(1, hosts...)) }, 1},
		{"a quarter are dead, and five slow", func() { f.judge(r, verdicts(hosts[:75]...)); f.report(r, settled(500, hosts[5:75]...)) }, 500},
		{"thirty are slow", func() { f.report(r, settled(100, hosts[:30]...)) }, 100},
		{"most drop out", func() { f.judge(r, verdicts(hosts[:10]...)); f.report(r, settled(900, hosts[:10]...)) }, 100},
		{"the reflector is lost", func() { f.leave(r) }, 100},
		{"that has lasted ten minutes", func() {
			for range 10 * time.Minute / admission.TickEvery {
				g.Read(900, nil)
			}
		}, 900},
	} {
		step.do()
		if got := g.Read(900, f.cursors()); got != step.confirmed {
			t.Fatalf("%s: %d is confirmed, want %d", step.what, got, step.confirmed)
		}
	}
}

// Bug 520. A server that has been frozen may serve a request, or read an old message, before its timer runs.
func TestAThawedServerAnswersFromNoOldReport(t *testing.T) {
	for _, readsFirst := range []bool{false, true} {
		f, r := newFleet(nil), new(mute)
		f.register([]route.HostID{1, 2})
		f.join(r)
		f.judge(r, verdicts(1))
		f.started = f.started.Add(-neverSilent - wire.ControlSilence)
		if readsFirst {
			f.update(func(p *publisher.Publisher) { p.Receive(r.session, &wire.Keepalive{}, f.now()) })
		}
		if hosts := f.status(0).Hosts; hosts.Unknown != 2 {
			t.Errorf("it reads its sockets first: %v; and says %+v", readsFirst, hosts)
		}
	}
}
