package control

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/admission"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/store"
)

func by(tenant string, n int) []intent.Op {
	return slices.Repeat([]intent.Op{{Op: api.Op{Tenant: tenant}}}, n)
}

func TestAFloodGets429AndOthersDoNot(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	must(r.client.Start(t.Context(), "blue", "web", "host-1"))
	// Ops that are on their way do not fade, however slow the test's machine.
	r.admission.Admit(t.Context(), by("green", 300))
	r.admission.Admit(t.Context(), by("red", 2000))
	seq := r.machine.Seq()
	if w := r.curl("PUT /v1/tenants/red", `{"cidr":"10.0.0.0/16"}`); w.Code != 429 || w.Header().Get("Retry-After") == "" || r.machine.Seq() != seq {
		t.Errorf("the flooding tenant got %d %s", w.Code, w.Body)
	}
	must(r.client.Stop(t.Context(), "blue", "web"))
}

func TestABatchThatFailsHalfWayIsUnknown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	var ops []api.Op
	for i := range 200 {
		ops = append(ops, api.Op{Verb: api.Start, Tenant: "blue", VM: fmt.Sprint("vm-", i), Host: "host-1", Key: fmt.Sprint(i)})
	}
	// The majority is lost after the first slice, so 503 would be a lie.
	r.log.failAfter(1, store.ErrNoMajority)
	_, err := r.client.Batch(t.Context(), ops)
	if saved := r.machine.Counts().VMs; api.StatusOf(err) != 504 || saved == 0 || saved == len(ops) {
		t.Errorf("got %v, with %d VMs saved", err, saved)
	}
	r.log.failAfter(0, nil)
	for i, result := range must(r.client.Batch(t.Context(), ops)) {
		if result.VM == nil || result.VM.Seq != uint64(4+i) {
			t.Fatalf("op %d of the repeat got %+v", i, result)
		}
	}
}

// Loads fade, and a second with no write saved is an outage. So this runs on a clock
// that stands still while anything computes.
func TestAWriteWithNoSeatGets429(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRigWithNoSockets(t, 0)
		go r.writer.Run(t.Context())
		r.curl("PUT /v1/hosts/host-1", `{"id":1,"address":"127.0.2.1:4790"}`)
		r.curl("PUT /v1/tenants/blue", `{"cidr":"10.0.0.0/16"}`)
		for i := range 4 {
			r.admission.Applied(by(fmt.Sprint("t", i), 50_000), time.Now())
		}
		free := takeEverySeat(t, r.admission, "t1")

		if w := r.curl("POST /v1/tenants/blue/vms", `{"name":"web","host":"host-1"}`); w.Code != 200 {
			t.Errorf("a light tenant got %d %s", w.Code, w.Body)
		}
		seq := r.machine.Seq()
		w := r.curl("PUT /v1/tenants/t0", `{"cidr":"10.0.0.0/16"}`)
		if w.Code != 429 || w.Header().Get("Retry-After") == "" || r.machine.Seq() != seq {
			t.Errorf("a heavy tenant got %d %s", w.Code, w.Body)
		}
		free <- struct{}{}
		if w := r.curl("PUT /v1/tenants/t0", `{"cidr":"10.0.0.0/16"}`); w.Code != 200 {
			t.Errorf("with a seat free it got %d %s", w.Code, w.Body)
		}
	})
}

// takeEverySeat has a heavy tenant's writes hang in the log. Each value sent ends one.
func takeEverySeat(t *testing.T, g *admission.Gate, tenant string) chan<- struct{} {
	free, outcomes := make(chan struct{}), make(chan error)
	t.Cleanup(func() { close(free) })
	hang := func(context.Context, []intent.Op) (intent.Reply, error) {
		outcomes <- nil
		<-free
		return intent.Reply{}, nil
	}
	for range 10_000 {
		ops := by(tenant, 1)
		if err := g.Admit(t.Context(), ops); err != nil {
			t.Fatal(err)
		}
		go func() {
			if _, err := must(g.Reserve(t.Context(), ops, false)).Commit(t.Context(), ops, hang); err != nil {
				outcomes <- err
			}
		}()
		if <-outcomes == admission.ErrNoSeat {
			return free
		}
	}
	t.Fatal("the seats never ran out")
	return nil
}
