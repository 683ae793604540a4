package control

import (
	"fmt"
	"testing"

	"github.com/kestrel-mobile/perch/api"
)

func TestWithNoSeatOnlyHeavyTenantsOfABusyLogAreRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	for range seats {
		r.admission.seats <- struct{}{}
	}
	must(r.client.Start(t.Context(), "blue", "web", "host-1")) // as in an election

	// Enough to outlast the test as it fades, and past the window.
	r.admission.mu.Lock()
	for i := range 4 {
		r.admission.add(by(fmt.Sprint("t", i), 50*assuredRate), load{recent: 1})
	}
	r.admission.mu.Unlock()
	must(r.client.Stop(t.Context(), "blue", "web"))
	seq := r.machine.seq()
	if w := r.curl("PUT /v1/tenants/t0", `{"cidr":"10.0.0.0/16"}`); w.Code != 429 || w.Header().Get("Retry-After") == "" || r.machine.seq() != seq {
		t.Errorf("a heavy tenant got %d %s", w.Code, w.Body)
	}
	<-r.admission.seats
	if _, err := r.client.Do(t.Context(), api.Op{Verb: api.PutTenant, Tenant: "t0", CIDR: "10.0.0.0/16"}); err != nil {
		t.Errorf("with a seat free: %v", err)
	}
}
