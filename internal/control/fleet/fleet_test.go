package fleet

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/admission"
	"github.com/kestrel-mobile/perch/internal/control/fleet/fleettest"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestConvergedSeq(t *testing.T) {
	f, a, b := New(nil), new(fleettest.Reflector), new(fleettest.Reflector)
	f.Register([]route.HostID{1, 2})
	for _, step := range []struct {
		what      string
		do        func()
		converged uint64
		down      bool // host 2
	}{
		{"no reflector is heard", func() {}, 0, false},
		{"a reflector has just started", func() { a.Join(f); a.Send(&wire.Verdicts{Sound: true}) }, 0, false},
		{"one host is heard, the other unknown", func() { a.Send(fleettest.Settled(5, 1)) }, 0, false},
		{"the other is down", func() { a.Send(fleettest.Verdicts(1)) }, 5, true},
		{"a second reflector hears it", func() { b.Join(f); b.Send(fleettest.Verdicts(1, 2)); b.Send(fleettest.Settled(3, 1, 2)) }, 3, false},
		{"the best report counts", func() { b.Send(fleettest.Settled(6, 2)) }, 5, false},
		{"it is owed a route", func() { b.Send(&wire.Report{Hosts: []wire.HostReport{{Host: 2, Cursor: 9, Settled: 4}}}) }, 4, false},
		{"its session ends", func() { b.Send(&wire.Report{Hosts: []wire.HostReport{{Host: 2, Gone: true}}}) }, 4, false},
		{"no host is up", func() { a.Send(fleettest.Verdicts()); b.Send(fleettest.Verdicts()) }, 4, true},
		{"nobody stands by that", func() { a.Leave(); b.Leave() }, 4, false},
	} {
		step.do()
		if got := f.Status(10).ConvergedSeq; got != step.converged || f.tally.Down(2) != step.down {
			t.Fatalf("%s: converged at %d with host 2 down %v, want %d and %v", step.what, got, f.tally.Down(2), step.converged, step.down)
		}
	}
}

func TestWhoSetsThePace(t *testing.T) {
	f, r := New(nil), new(fleettest.Reflector)
	var hosts []route.HostID
	for h := range route.HostID(100) {
		hosts = append(hosts, h+1)
	}
	f.Register(hosts)
	var g admission.Gauge
	for _, step := range []struct {
		what      string
		do        func()
		confirmed route.Seq
	}{
		{"no host has been heard yet", func() { r.Join(f) }, 900},
		{"all are behind", func() { r.Send(fleettest.Verdicts(hosts...)); r.Send(fleettest.Settled(1, hosts...)) }, 1},
		{"a quarter are dead, and five slow", func() { r.Send(fleettest.Verdicts(hosts[:75]...)); r.Send(fleettest.Settled(500, hosts[5:75]...)) }, 500},
		{"thirty are slow", func() { r.Send(fleettest.Settled(100, hosts[:30]...)) }, 100},
		{"most drop out", func() { r.Send(fleettest.Verdicts(hosts[:10]...)); r.Send(fleettest.Settled(900, hosts[:10]...)) }, 100},
		{"the reflector is lost", func() { r.Leave() }, 100},
		{"that has lasted ten minutes", func() {
			for range 10 * time.Minute / admission.TickEvery {
				g.Read(900, nil)
			}
		}, 900},
	} {
		step.do()
		if got := g.Read(900, f.Cursors()); got != step.confirmed {
			t.Fatalf("%s: %d is confirmed, want %d", step.what, got, step.confirmed)
		}
	}
}

// Bug 520. A server that has been frozen may serve a request, or read an old message, before its timer runs.
func TestAThawedServerAnswersFromNoOldReport(t *testing.T) {
	for _, readsFirst := range []bool{false, true} {
		f, r := New(nil), new(fleettest.Reflector)
		f.Register([]route.HostID{1, 2})
		r.Join(f)
		r.Send(fleettest.Verdicts(1))
		f.started = f.started.Add(-fleettest.NeverSilent - wire.ControlSilence)
		if readsFirst {
			f.Update(func(p *publisher.Publisher) { p.Receive(r.Session, &wire.Keepalive{}, f.now()) })
		}
		if hosts := f.Status(0).Hosts; hosts.Unknown != 2 {
			t.Errorf("it reads its sockets first: %v; and says %+v", readsFirst, hosts)
		}
	}
}

// Bug 640. The second host goes while the write waits for the first.
func TestHowLongAWriteWaitsForDecisions(t *testing.T) {
	for followsLog, want := range map[bool]time.Duration{true: 300 * time.Millisecond, false: 0} {
		synctest.Test(t, func(t *testing.T) {
			f, from := New(nil), new(fleettest.Reflector)
			decide := func(number uint64, absent ...route.HostID) {
				f.Update(func(p *publisher.Publisher) {
					p.Tally.Follow(level.Highest, route.Absence{Number: number, Hosts: fleettest.Verdicts(absent...).Up})
				})
			}
			f.Register([]route.HostID{1, 2, 3})
			from.Join(f)
			decide(0)
			from.Send(fleettest.Verdicts(2, 3))
			time.AfterFunc(100*time.Millisecond, func() { from.Send(fleettest.Verdicts(3)) })
			time.AfterFunc(200*time.Millisecond, func() { decide(1, 1) })
			time.AfterFunc(300*time.Millisecond, func() { decide(2, 1, 2) })
			began := time.Now()
			f.AwaitSilent(t.Context(), []route.HostID{1, 2}, followsLog)
			if took := time.Since(began); took != want {
				t.Errorf("the server follows the log: %v; a write waits for %v, and not %v", followsLog, took, want)
			}
		})
	}
}

func TestHowLongAWriteWaitsForASilentHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, a, b := New(nil), new(fleettest.Reflector), new(fleettest.Reflector)
		f.Register([]route.HostID{1, 2})
		for _, r := range []*fleettest.Reflector{a, b} {
			r.Join(f)
			r.Send(fleettest.Verdicts(1, 2))
			r.Send(fleettest.Settled(3, 1, 2))
		}
		inASecond := func(report *wire.Report) { time.AfterFunc(time.Second, func() { b.Send(report) }) }
		for _, step := range []struct {
			what  string
			do    func()
			waits time.Duration
		}{
			{"one reflector still hears it", func() { a.Send(fleettest.Silent(1)) }, 0},
			{"it is heard again", func() { b.Send(fleettest.Silent(1)); inASecond(fleettest.Settled(3, 1)) }, time.Second},
			{"it stays up, and silent", func() { b.Send(fleettest.Silent(1)) }, longestSilentWait},
			{"it has been waited for", func() {}, 0},
			{"its agent has hung up", func() {
				for _, r := range []*fleettest.Reflector{a, b} {
					r.Send(&wire.Report{Hosts: []wire.HostReport{{Host: 1, Gone: true}}})
				}
			}, 0},
		} {
			step.do()
			began := time.Now()
			f.AwaitSilent(context.Background(), []route.HostID{2, 1}, true)
			if took := time.Since(began); took != step.waits {
				t.Errorf("%s: a write waits for %v, and not %v", step.what, took, step.waits)
			}
		}
	})
}

func TestNoHostIsCalledDownWhileNoneIsLeftToPingIt(t *testing.T) {
	f, r := New(nil), new(fleettest.Reflector)
	f.Register([]route.HostID{1, 2})
	r.Join(f)
	for want, up := range map[string][]route.HostID{api.Down: {2}, api.Unknown: nil} {
		r.Send(fleettest.Verdicts(up...))
		standing, _ := f.Progress(1, 0)
		state, counts := f.Describe(api.Registration{ID: 1}).State, f.Status(0).Hosts
		if state != want || standing != want || counts.Down != len(up) || !f.RefusesAlone(1) {
			t.Errorf("with hosts %v up, host 1 is %s, and %s in the fleet; the counts are %+v; it is refused VMs: %v", up, state, standing, counts, f.RefusesAlone(1))
		}
	}
}
