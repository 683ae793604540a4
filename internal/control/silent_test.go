package control

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func silent(h route.HostID) *wire.Report {
	return &wire.Report{Hosts: []wire.HostReport{{Host: h, Silent: true}}}
}

func TestAStartOnAHostThatHasGoneSilentWaitsForTheVerdict(t *testing.T) {
	t.Parallel()
	r, from := newRig(t, 0), new(mute)
	r.fleet.join(from)
	r.fleet.judge(from, verdicts(1, 2))
	r.fleet.report(from, settled(3, 1, 2))
	r.fleet.report(from, silent(1))

	answer := make(chan error, 1)
	go func() {
		_, err := r.client.Start(t.Context(), "blue", "web", "host-1")
		answer <- err
	}()
	for waiting := 0; waiting == 0 && len(answer) == 0; time.Sleep(time.Millisecond) {
		r.fleet.mu.Lock()
		waiting = len(r.fleet.silentUntil)
		r.fleet.mu.Unlock()
	}
	r.fleet.judge(from, verdicts(2))
	if err := <-answer; api.CodeOf(err) != api.CodeHostDown {
		t.Errorf("the start was not refused: its error is %v", err)
	}
}

func TestHowLongAWriteWaitsForASilentHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, a, b := newFleet(nil), new(mute), new(mute)
		f.register([]route.HostID{1, 2})
		for _, r := range []*mute{a, b} {
			f.join(r)
			f.judge(r, verdicts(1, 2))
			f.report(r, settled(3, 1, 2))
		}
		inASecond := func(report *wire.Report) { time.AfterFunc(time.Second, func() { f.report(b, report) }) }
		for _, step := range []struct {
			what  string
			do    func()
			waits time.Duration
		}{
			{"one reflector still hears it", func() { f.report(a, silent(1)) }, 0},
			{"it is heard again", func() { f.report(b, silent(1)); inASecond(settled(3, 1)) }, time.Second},
			{"it stays up, and silent", func() { f.report(b, silent(1)) }, longestSilentWait},
			{"it has been waited for", func() {}, 0},
			{"its agent has hung up", func() {
				for _, r := range []*mute{a, b} {
					f.report(r, &wire.Report{Hosts: []wire.HostReport{{Host: 1, Gone: true}}})
				}
			}, 0},
		} {
			step.do()
			began := time.Now()
			f.awaitSilent(context.Background(), []route.HostID{2, 1}, true)
			if took := time.Since(began); took != step.waits {
				t.Errorf("%s: a write waits for %v, and not %v", step.what, took, step.waits)
			}
		}
	})
}

func TestATraceCallsNoHostDownWhileNoneIsHeard(t *testing.T) {
	t.Parallel()
	r, from := newRig(t, 0), new(mute)
	must(r.client.PutHost(t.Context(), "host-3", 3, "127.0.0.1:8")) // its probes stay on this machine
	vm := must(r.client.Start(t.Context(), "blue", "web", "host-1"))
	r.fleet.join(from)
	for want, up := range map[string][]route.HostID{"host_down": {2}, "host_unheard": nil} {
		r.fleet.judge(from, verdicts(up...))
		trace := must(r.client.Trace(t.Context(), "blue", vm.Address.String(), "host-3"))
		down := slices.ContainsFunc(trace.Problems, func(f api.Finding) bool { return f.Code == "host_down" })
		if len(trace.Problems) == 0 || trace.Problems[0].Code != want || down != (up != nil) || trace.Intent.HostDown != down {
			t.Errorf("with hosts %v up, the trace has %+v, and finds %+v", up, trace.Intent, trace.Problems)
		}
	}
}

func TestNoHostIsCalledDownWhileNoneIsLeftToPingIt(t *testing.T) {
	f, r := newFleet(nil), new(mute)
	f.register([]route.HostID{1, 2})
	f.join(r)
	for want, up := range map[string][]route.HostID{api.Down: {2}, api.Unknown: nil} {
		f.judge(r, verdicts(up...))
		standing, _ := f.standing(1, 0)
		state, counts := f.describe(api.Registration{ID: 1}).State, f.status(0).Hosts
		if state != want || standing != want || counts.Down != len(up) || !f.refusesAlone(1) {
			t.Errorf("with hosts %v up, host 1 is %s, and %s in the fleet; the counts are %+v; it is refused VMs: %v", up, state, standing, counts, f.refusesAlone(1))
		}
	}
}
