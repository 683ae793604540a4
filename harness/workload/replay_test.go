package workload

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// replay runs a trace, and returns its writes in the order in which they ended.
func replay(t *testing.T, f *fakeAPI, o Options, trace *Trace) (writes []Write) {
	t.Helper()
	var mu sync.Mutex
	o.Client, o.Servers = f.client(t), 2
	o.OnWrite = func(w Write) {
		mu.Lock()
		defer mu.Unlock()
		writes = append(writes, w)
	}
	r := NewReplayer(o)
	if err := errors.Join(r.Setup(t.Context(), trace.Setup), r.Play(t.Context(), time.Now(), trace.Timed)); err != nil {
		t.Fatal(err)
	}
	if len(writes) != len(trace.Setup)+len(trace.Timed) {
		t.Fatalf("%d writes ended", len(writes))
	}
	return writes
}

func allSaved(t *testing.T, writes []Write) {
	t.Helper()
	for _, w := range writes {
		if w.Err != nil {
			t.Fatalf("%v: %v", w.Step, w.Err)
		}
	}
}

func TestEachWriteIsSavedOnceThroughLostAnswers(t *testing.T) {
	trace := generate(t, Population{Fleet: Fleet{Hosts: 5}, Tenants: 3, Aged: true}, Load{Rate: 1000, Duration: 300 * time.Millisecond})
	for _, batch := range []int{0, 50} {
		var ops, attempts atomic.Int64
		f := &fakeAPI{meddle: func(api.Op) int { return []int{504, 0, 0, 503, 0, 0, 0, 0, 0}[ops.Add(1)%9] }}
		writes := replay(t, f, Options{Batch: batch, OnAttempt: func(Attempt) { attempts.Add(1) }}, trace)
		allSaved(t, writes)
		if int(f.seq) != len(writes)-3 || attempts.Load() != ops.Load() {
			t.Errorf("%d writes made %d changes; the hook saw %d of %d attempts", len(writes), f.seq, attempts.Load(), ops.Load())
		}
	}
}

func TestOnlyWhatNeedsASlowStopWaitsForIt(t *testing.T) {
	otherCame := make(chan struct{})
	f := &fakeAPI{meddle: func(op api.Op) int {
		if op.Verb == api.Stop {
			<-otherCame
			time.Sleep(50 * time.Millisecond)
		} else if op.VM == "other" {
			close(otherCame)
		}
		return 0
	}}
	allSaved(t, replay(t, f, Options{}, &Trace{
		Setup: []Step{{Op: Start, Tenant: "t", VM: "a"}, {Op: Start, Tenant: "t", VM: "b", Address: "10.9.9.9"}},
		Timed: []Step{
			{Op: Stop, Tenant: "t", VM: "a"}, {Op: Start, Tenant: "t", VM: "heir", AddressOf: "a"}, {Op: Start, Tenant: "t", VM: "a"},
			{Op: Stop, Tenant: "t", VM: "b"}, {Op: Start, Tenant: "t", VM: "c", Address: "10.9.9.9"},
			{Op: Start, Tenant: "t", VM: "other", Address: "10.8.8.8"},
		},
	}))
	if got := f.vms["heir"].Address.String(); got != "10.0.0.0" {
		t.Errorf("the heir got %s", got)
	}
}

func TestTheReplayGoesOnFromTheRealState(t *testing.T) {
	f := &fakeAPI{meddle: func(op api.Op) int { return map[string]int{"down": 409, "unheard": 504}[op.Host] }}
	writes := replay(t, f, Options{Patience: 30 * time.Millisecond, OnAttempt: func(Attempt) {}}, &Trace{Timed: []Step{
		{Op: Start, Tenant: "t", VM: "a"}, {Op: Move, Tenant: "t", VM: "a", Host: "down"}, {Op: Move, Tenant: "t", VM: "a", Host: "unheard"}, {Op: Stop, Tenant: "t", VM: "a"},
	}})
	if !api.Refused(writes[1].Err) || !errors.Is(writes[2].Err, api.ErrUnknown) || writes[3].Err != nil {
		t.Errorf("got %v; %v; %v", writes[1].Err, writes[2].Err, writes[3].Err)
	}
}

func TestAFaultThatFailsEndsTheReplay(t *testing.T) {
	broken := errors.New("broken")
	var applied []Fault
	r := NewReplayer(Options{
		OnFault: func(f Fault) { applied = append(applied, f) },
		Apply:   func(_ context.Context, s Step) (Step, error) { return s, map[Op]error{Cut: broken}[s.Op] },
	})
	err := r.Play(t.Context(), time.Now(), []Step{{Op: Kill}, {Op: Cut}, {At: time.Hour, Op: Start}})
	if !errors.Is(err, broken) || len(applied) != 1 {
		t.Errorf("got %v after %v", err, applied)
	}
}
