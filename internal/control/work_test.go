package control

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

// withGateways gives the tenant blue 64 VMs that share 1,024 prefixes, and returns the ops that stop them, as JSON.
func (r *rig) withGateways() (stops []string) {
	var ops []intent.Op
	var names []string
	for i := range 64 {
		names = append(names, fmt.Sprint("v", i))
		ops = append(ops, intent.Op{Op: api.Op{Verb: api.Start, Tenant: "blue", VM: names[i], Host: "host-1"}})
		stops = append(stops, fmt.Sprintf(`{"op": "stop", "tenant": "blue", "vm": "v%d"}`, i))
	}
	for i := range 1024 {
		ops = append(ops, intent.Op{Op: api.Op{Verb: api.PutPrefix, Tenant: "blue", Name: fmt.Sprint("p", i),
			CIDR: fmt.Sprintf("100.%d.%d.0/24", 64+i/256, i%256), Via: api.ListOf(names[:48]...), Standby: api.ListOf(names[48:]...)}})
	}
	r.machine.Change(func(state *intent.State) {
		state.Apply(intent.Command{Raise: level.Highest})
		state.Apply(intent.Command{At: time.Now(), Ops: ops})
	})
	return stops
}

// Bug 1221. Every server would rewrite a prefix 65,536 times, and then take that back.
func TestABatchThatIsTooMuchWorkNeverEntersTheLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, time.Hour)
	stops := r.withGateways()
	seq := r.machine.Seq()
	for _, atomic := range []bool{true, false} {
		body := fmt.Sprintf(`{"atomic": %v, "ops": [%s, {"op": "stop", "tenant": "blue", "vm": "missing"}]}`, atomic, strings.Join(stops, ","))
		if w := r.curl("POST /v1/batch", body); w.Code != http.StatusRequestEntityTooLarge || !strings.Contains(w.Body.String(), "split it") {
			t.Errorf("atomic %v: %d %.200s", atomic, w.Code, w.Body)
		}
	}
	if r.machine.Seq() != seq {
		t.Error("something was saved")
	}
	if w := r.curl("POST /v1/batch", `{"atomic": true, "ops": [`+strings.Join(stops[:2], ",")+`]}`); w.Code != http.StatusOK || r.machine.Seq() != seq+2*1025 {
		t.Errorf("two of the stops: %d %.200s", w.Code, w.Body)
	}
}

// Bug 1221. The refused batches came through another server.
func TestATenantPaysForRefusedWorkOnEveryServer(t *testing.T) {
	t.Parallel()
	r := newStillRig(t)
	r.withGateways()
	stop := func(vm string) intent.Op { return intent.Op{Op: api.Op{Verb: api.Stop, Tenant: "blue", VM: vm}} }
	r.machine.Apply(1, intent.Command{At: time.Now(), Atomic: true, Ops: []intent.Op{stop("v0"), stop("missing")}}.Encode())
	if w := r.curl("DELETE /v1/tenants/blue/vms/v0", ""); w.Code != http.StatusTooManyRequests || w.Header().Get("Retry-After") == "" {
		t.Errorf("the tenant's next heavy op: %d %.200s", w.Code, w.Body)
	}
}

// Bug 1221. A change of groups is first rehearsed, which costs the servers as much as the batch itself.
func TestABatchThatGets429IsNotRehearsedEither(t *testing.T) {
	t.Parallel()
	r := newStillRig(t)
	r.withGateways()
	r.admission.Charge([]intent.Op{{Op: api.Op{Tenant: "blue"}, Work: 1 << 20}}, r.machine.Seq())
	before := r.log.proposed()
	w := r.curl("POST /v1/batch", `{"atomic": true, "ops": [{"op": "stop", "tenant": "blue", "vm": "v0"}, {"op": "set_groups", "tenant": "blue", "vm": "v1", "groups": ["a", "b"]}]}`)
	if w.Code != http.StatusTooManyRequests || r.log.proposed() != before {
		t.Errorf("%d, after %d commands", w.Code, r.log.proposed()-before)
	}
}

// Bug 1601. The batch only just fits, and its first attempt has saved all but its last op.
func TestTheRepeatOfAHalfSavedBatchIsNotTooMuchWork(t *testing.T) {
	t.Parallel()
	r := newRig(t, time.Hour)
	var starts, ops []intent.Op
	var names []string
	for i := range 64 {
		names = append(names, fmt.Sprint("v", i))
		starts = append(starts, intent.Op{Op: api.Op{Verb: api.Start, Tenant: "blue", VM: names[i], Host: "host-1"}})
	}
	var batch api.Batch
	add := func(op api.Op) {
		op.Tenant = "blue"
		op.Key = fmt.Sprint("key-", len(ops))
		batch.Ops = append(batch.Ops, op)
		ops = append(ops, intent.Op{Op: op})
	}
	for i := range 100 {
		add(api.Op{Verb: api.PutPrefix, Name: fmt.Sprint("p", i), CIDR: fmt.Sprintf("100.64.%d.0/24", i), Via: api.ListOf(names[:48]...), Standby: api.ListOf(names[48:]...)})
	}
	for _, name := range names[:46] {
		add(api.Op{Verb: api.Stop, VM: name})
	}
	r.machine.Change(func(state *intent.State) {
		state.Apply(intent.Command{Raise: level.Highest})
		state.Apply(intent.Command{At: time.Now(), Ops: starts})
		if problem := state.Weigh(ops, false)(); problem != nil {
			t.Error("the first attempt does not fit:", problem)
		}
		state.Apply(intent.Command{At: time.Now(), Ops: ops[:len(ops)-1]})
	})
	w := r.curl("POST /v1/batch", string(must(json.Marshal(batch))))
	if !slices.Equal(statusesOf(w), slices.Repeat([]int{http.StatusOK}, len(ops))) {
		t.Errorf("the repeat got %d %.300s", w.Code, w.Body)
	}
}
