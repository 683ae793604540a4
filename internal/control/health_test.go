package control

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/health"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Bug 410. The second reflector has no session either: it is down, and is reported as that.
func TestStatusNamesAReflectorThatRunsAndCannotBeDialled(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	next[*wire.Image](t, r.reflector(0))
	running := r.health.Status().Reflectors
	r.log.mu.Lock()
	r.log.undialled = append(slices.Clone(running), "dead")
	r.log.mu.Unlock()
	for began := time.Now(); len(running) != 1 || !slices.Equal(r.health.Status().TakeNoNotes, running); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 10*health.ControlsDialWithin {
			t.Fatalf("%v run, and status names %v", running, r.health.Status().TakeNoNotes)
		}
		r.health.NoteMissingLinks()
	}
	if told := r.health.SelfReport().Unreached; !slices.Equal(told, running) { // bug 462
		t.Errorf("it tells the other servers that it does not reach %v", told)
	}
}

// BenchmarkFleet is the control server's part of one poll, without the rest between polls.
func BenchmarkFleet(b *testing.B) {
	r := newRig(b, 0)
	for id := uint32(3); id <= 4000; id++ {
		must(r.client.PutHost(b.Context(), fmt.Sprint("host-", id), id, fmt.Sprintf("10.9.%d.%d:4790", id/256, id%256)))
	}
	for b.Loop() {
		b.StopTimer()
		time.Sleep(health.RestBetweenRuns)
		b.StartTimer()
		if w := r.curl("GET /v1/fleet", ""); w.Code != http.StatusOK {
			b.Fatal(w.Body)
		}
	}
}
