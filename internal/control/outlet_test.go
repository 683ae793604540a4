package control

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/fleet"
)

func TestAWriteIsAnsweredOnlyOnceAReflectorHasBeenSentIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	closeLink := r.fleet.Sent.OpenSession() // a session whose goroutine gets no processor
	began := time.Now()
	vm := must(r.client.Start(t.Context(), "blue", "web", "host-1"))
	if took := time.Since(began); took < fleet.SendWaitLimit {
		t.Errorf("it was answered after %v", took)
	}

	seq := r.machine.Seq()
	if r.fleet.Sent.Advance(seq); r.fleet.Sent.Pending(seq) != nil || r.fleet.Sent.Pending(seq+1) == nil {
		t.Errorf("seq %d has been sent, and no later one", vm.Seq)
	}
	if closeLink(); r.fleet.Sent.Pending(seq+1) != nil {
		t.Error("a write waits although there is no reflector")
	}
}
