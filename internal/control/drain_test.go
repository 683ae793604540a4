package control

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet/fleettest"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

func (r *rig) atLevel11() *rig {
	must(r.log.Propose(r.Context(), intent.Command{At: time.Now(), Raise: level.L11}.Encode()))
	return r
}

func TestADrainedHostThatIsOffCountsAsDownUntilItIsEmpty(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0).atLevel11()
	must(r.client.Start(t.Context(), "blue", "web", "host-2"))
	conn := r.reflector(0)
	conn.Send(fleettest.Verdicts(1))
	conn.Send(fleettest.Settled(4, 1))
	r.eventually("host-2 is down", func(s api.Status) bool { return s.Hosts.Down == 1 })
	expect := func(gauges ...string) {
		t.Helper()
		metrics := r.curl("GET /metrics", "").Body.String()
		for _, gauge := range gauges {
			if !strings.Contains(metrics, "\n"+gauge+"\n") {
				t.Errorf("the metrics lack %q", gauge)
			}
		}
	}

	must(r.client.Drain(t.Context(), "host-2"))
	expect("perch_hosts_down 1", "perch_hosts_drained 0")
	if left := must(r.client.HostVMs(t.Context(), "host-2")); len(left) != 1 || left[0].Name != "web" {
		t.Errorf("the host has %+v left", left)
	}
	must(r.client.Move(t.Context(), "blue", "web", "host-1"))
	expect("perch_hosts_down 0", "perch_hosts_drained 1")
	must(r.client.Undrain(t.Context(), "host-2"))
	expect("perch_hosts_down 1", "perch_hosts_drained 0")
}

func TestDrainsInRequests(t *testing.T) {
	t.Parallel()
	r := newStillRig(t)
	if w := r.curl("POST /v1/hosts/host-1/drain", ""); !strings.Contains(w.Body.String(), api.CodeUpgradeUnfinished) {
		t.Errorf("at level 10, got %d %s", w.Code, w.Body)
	}
	r.atLevel11()
	for _, c := range []struct {
		line, body string
		status     int
		answer     string
	}{
		{"POST /v1/hosts/host-1/drain", `{"key": "k"}`, http.StatusUnprocessableEntity, "has no body"},
		{"POST /v1/hosts/host-9/drain", "", http.StatusNotFound, api.CodeNoHost},
		{"POST /v1/hosts/host-1/drain", "{}", http.StatusOK, `"drained":true`},
		{"GET /v1/hosts", "", http.StatusOK, `"drained":true`},
		{"POST /v1/tenants/blue/vms", `{"name": "web", "host": "host-1"}`, http.StatusConflict, api.CodeHostDrained},
		{"POST /v1/batch", `{"ops": [{"op": "undrain", "host": "host-1"}, {"op": "start", "tenant": "blue", "vm": "web", "host": "host-1"}]}`, http.StatusOK, `"name":"web"`},
		{"GET /v1/hosts/host-1/vms", "", http.StatusOK, `"name":"web"`},
	} {
		if w := r.curl(c.line, c.body); w.Code != c.status || !strings.Contains(w.Body.String(), c.answer) {
			t.Errorf("%s %s got %d %s", c.line, c.body, w.Code, w.Body)
		}
	}
}
