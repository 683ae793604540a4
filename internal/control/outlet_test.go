package control

import (
	"testing"
	"time"
)

func TestAWriteIsAnsweredOnlyOnceAReflectorHasBeenSentIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	closeLink := r.fleet.outlet.open() // a session whose goroutine gets no processor
	began := time.Now()
	vm := must(r.client.Start(t.Context(), "blue", "web", "host-1"))
	if took := time.Since(began); took < outletLimit {
		t.Errorf("it was answered after %v", took)
	}

	seq := r.machine.seq()
	if r.fleet.outlet.reach(seq); r.fleet.outlet.pending(seq) != nil || r.fleet.outlet.pending(seq+1) == nil {
		t.Errorf("seq %d has been sent, and no later one", vm.Seq)
	}
	if closeLink(); r.fleet.outlet.pending(seq+1) != nil {
		t.Error("a write waits although there is no reflector")
	}
}
