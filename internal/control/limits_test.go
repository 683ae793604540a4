package control

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet/fleettest"
)

func TestANewClusterAllows1000VMsOnAHost(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	var ops []api.Op
	for n := range 1100 {
		ops = append(ops, api.Op{Verb: api.Start, Tenant: "blue", VM: fmt.Sprint("vm-", n), Host: "host-1"})
	}
	must(r.client.Batch(t.Context(), ops[:550]))
	last := must(r.client.Batch(t.Context(), ops[550:]))[549]
	if vms := r.machine.Counts().VMs; vms != 1000 || last.Status != 409 || last.Problem.Code != "host_full" {
		t.Errorf("the host has %d VMs, and the last start got %d %v", vms, last.Status, last.Err())
	}
}

func TestSettingLimits(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	tenant := "Authorization: Bearer " + r.grant("blue-ci", api.Grant{Role: api.OneTenant, Tenant: "blue"})
	const admin, quota = "Authorization: Bearer secret", "/v1/tenants/blue/quota"
	for _, step := range []struct {
		request, body, header string
		status                int
		want                  string
	}{
		{"GET " + quota, ``, tenant, 200, `{"tenant":"blue","max_vms":null,"vms":0}`},
		{"PUT /v1/limits/host", `{"max_vms":4097}`, admin, 422, "from 1 to 4096"},
		{"PUT /v1/limits/host", `{"max_vms":0}`, admin, 422, "from 1 to 4096"},
		{"POST /v1/batch", `{"ops":[{"op":"set_host_limit","max_vms":9000}]}`, admin, 200, `"status":422`},
		{"PUT /v1/limits/host", `{"max_vms":4096}`, admin, 200, `{"max_vms":4096}`},
		{"PUT /v1/tenants/red/quota", `{"max_vms":1}`, admin, 404, "no tenant"},
		{"PUT " + quota, `{"max_vms":9}`, "Idempotency-Key: first", 200, `{"tenant":"blue","max_vms":9}`},
		{"PUT " + quota, `{"max_vms":0}`, admin, 200, `{"tenant":"blue","max_vms":0}`},
		{"PUT " + quota, `{"max_vms":9}`, "Idempotency-Key: first", 200, `{"tenant":"blue","max_vms":9}`}, // a repeat, which sets nothing

		// A tenant has no way to raise its own quota.
		{"PUT " + quota, `{"max_vms":9}`, tenant, 403, "forbidden"},
		{"DELETE " + quota, ``, tenant, 403, "forbidden"},
		{"POST /v1/batch", `{"ops":[{"op":"set_quota","tenant":"blue","max_vms":9}]}`, tenant, 200, `"status":403`},
		{"POST /v1/batch", `{"ops":[{"op":"delete_quota","tenant":"blue"}]}`, tenant, 200, `"status":403`},

		{"POST /v1/tenants/blue/vms", `{"name":"web","host":"host-1"}`, tenant, 409, `"over_quota"`},
		{"GET /v1/limits", ``, admin, 200, `{"vms_per_host":4096,"quotas":[{"tenant":"blue","max_vms":0,"vms":0}]}`},
		{"DELETE " + quota, ``, admin, 200, `{"tenant":"blue","max_vms":null}`},
		{"POST /v1/tenants/blue/vms", `{"name":"web","host":"host-1"}`, tenant, 200, `"name":"web"`},
	} {
		if w := r.curl(step.request, step.body, step.header); w.Code != step.status || !strings.Contains(w.Body.String(), step.want) {
			t.Errorf("%s %s got %d %s\nwant %d %s", step.request, step.body, w.Code, w.Body, step.status, step.want)
		}
	}
}

func TestAQuotaCanBeSetForATenantThatFloods(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	r.admission.Admit(t.Context(), by("green", 300))
	r.admission.Admit(t.Context(), by("blue", 2000))
	must(r.client.SetQuota(t.Context(), "blue", 0))
}

// Bug 217.
func TestAQuotaWithNoNumberIsRefusedInABatch(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	for _, number := range []string{``, `, "max_vms": null`} {
		w := r.curl("POST /v1/batch", `{"ops": [{"op": "set_quota", "tenant": "blue"`+number+`}]}`)
		if quotas := must(r.client.Limits(t.Context())).Quotas; !strings.Contains(w.Body.String(), `"status":422`) || len(quotas) != 0 {
			t.Errorf("with %q, the op got %s and there are %d quotas", number, w.Body, len(quotas))
		}
	}
	must(r.client.Batch(t.Context(), []api.Op{{Verb: api.SetQuota, Tenant: "blue"}, {Verb: api.SetHostLimit, MaxVMs: 7}}))
	if got := must(r.client.Limits(t.Context())); got.VMsPerHost != 7 || len(got.Quotas) != 1 || *got.Quotas[0].MaxVMs != 0 {
		t.Errorf("the client's batch set %+v", got)
	}
}

// Bug 218.
func TestNoWriteIgnoresWhatItCarries(t *testing.T) {
	t.Parallel()
	r, from := newRig(t, 0), new(fleettest.Reflector)
	must(r.client.Start(t.Context(), "blue", "web", "host-1")) // seq 4
	from.Join(r.fleet)
	from.Send(fleettest.Verdicts(1, 2))
	from.Send(fleettest.Settled(4, 1, 2))
	for _, write := range [][2]string{
		{"PUT /v1/limits/host", `{"max_vms": 5}`}, {"PUT /v1/tenants/blue/quota", `{"max_vms": 5}`}, {"DELETE /v1/tenants/blue/quota"},
	} {
		if waited, matched := r.curl(write[0]+"?wait=converged", write[1]), r.curl(write[0], write[1], `If-Match: "4"`); waited.Code != 200 || matched.Code != 412 {
			t.Errorf("%s got %d with a wait, and %d with If-Match", write[0], waited.Code, matched.Code)
		}
	}
	for _, write := range [][2]string{
		{"POST /v1/tenants/blue/vms/web/move", `{"host": "host-2"}`},
		{"POST /v1/batch", `{"ops": [{"op": "move", "tenant": "blue", "vm": "web", "host": "host-2"}]}`},
		{"DELETE /v1/tenants/blue/vms/web"},
	} {
		if w := r.curl(write[0], write[1], "If-Match: "); w.Code/100 != 4 || r.machine.Seq() != 4 {
			t.Errorf("%s got %d with an empty If-Match", write[0], w.Code)
		}
	}
}

// Bug 286.
func TestAnEmptyKeyOrWaitDoesNotPassForNone(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	must(r.client.Start(t.Context(), "blue", "web", "host-1")) // seq 4
	for _, write := range [][2]string{
		{"POST /v1/tenants/blue/vms/web/move", `{"host": "host-2"}`},
		{"POST /v1/batch", `{"ops": [{"op": "move", "tenant": "blue", "vm": "web", "host": "host-2"}]}`},
		{"PUT /v1/limits/host", `{"max_vms": 5}`},
		{"PUT /v1/tokens/other", `{"role": "admin"}`},
		{"DELETE /v1/tokens/other"},
	} {
		if w := r.curl(write[0], write[1], "Idempotency-Key: "); w.Code != 422 || !strings.Contains(w.Body.String(), "Idempotency-Key: it is empty") {
			t.Errorf("%s got %d with an empty key: %s", write[0], w.Code, w.Body)
		}
		for _, query := range []string{"?wait=", "?wait"} {
			if w := r.curl(write[0]+query, write[1]); w.Code != 422 && !strings.Contains(write[0], "tokens") {
				t.Errorf("%s%s got %d", write[0], query, w.Code)
			}
		}
	}
	if seq := r.machine.Seq(); seq != 4 {
		t.Errorf("the last change is %d, so a refused write was saved", seq)
	}
}

func TestAStreamAfterAnEmptySeqIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	// The tenant is missing so that a stream that is let through ends too, with 404.
	const watch = "GET /v1/changes?tenant=missing"
	for _, w := range []*httptest.ResponseRecorder{r.curl(watch+"&after=", ""), r.curl(watch, "", "Last-Event-ID: ")} {
		if w.Code != 422 || !strings.Contains(w.Body.String(), "it is empty") {
			t.Errorf("got %d: %s", w.Code, w.Body)
		}
	}
}

func TestADeleteWithABodyIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	must(r.client.Start(t.Context(), "blue", "web", "host-1")) // seq 4
	const stop = "DELETE /v1/tenants/blue/vms/web"
	if w := r.curl(stop, `{"if_match": 3}`); w.Code != 422 || !strings.Contains(w.Body.String(), api.CodeInvalid) || r.machine.Seq() != 4 {
		t.Errorf("a stop with another seq in its body got %d: %s", w.Code, w.Body)
	}
	if w := r.curl(stop, "{}\n"); w.Code != 200 {
		t.Errorf("with an empty object it got %d: %s", w.Code, w.Body)
	}
}
