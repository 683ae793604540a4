package control

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet/fleettest"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestPrefixesParksAndAtomicBatchesInRequests(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	must(r.client.Start(t.Context(), "blue", "a", "host-1"))
	must(r.client.Start(t.Context(), "blue", "b", "host-2"))
	const pool, moveBoth = "/v1/tenants/blue/prefixes/pool", `{"op": "move", "tenant": "blue", "vm": "a", "host": "host-2"}, {"op": "move", "tenant": "blue", "vm": "b", "host": "host-2"}`
	for line, body := range map[string]string{
		"PUT " + pool: `{"cidr": "100.64.0.0/16", "via": ["a"]}`, "PUT /v1/tenants/blue/dhcp": `{"dns": []}`,
		"POST /v1/tenants/blue/vms/a/park": "", "POST /v1/batch": `{"atomic": true, "ops": [` + moveBoth + `]}`,
	} {
		if w := r.curl(line, body); !strings.Contains(w.Body.String(), api.CodeUpgradeUnfinished) {
			t.Errorf("at level 10, %s got %d %s", line, w.Code, w.Body)
		}
	}
	r.atLevel11()
	for _, c := range []struct {
		line, body, header string
		status             int
		answer             string
	}{
		{"PUT " + pool, `{"cidr": "100.64.0.0/16", "via": ["a"], "standby": null}`, "Idempotency-Key: first", 200,
			`{"tenant":"blue","name":"pool","cidr":"100.64.0.0/16","via":["a"],"standby":[],"seq":6}`},
		{"PUT " + pool, `{"cidr": "100.64.0.0/16", "via": ["b"], "standby": ["a"]}`, `If-Match: "6"`, 200, `"seq":7`},
		{"PUT " + pool, `{"cidr": "100.64.0.0/16", "via": ["a"]}`, "Idempotency-Key: first", 200, `"via":["a"],"standby":[],"seq":6`},
		{"PUT " + pool, `{"cidr": "100.64.0.0/16", "via": ["b"]}`, "Idempotency-Key: first", 422, api.CodeKeyReused},
		{"PUT " + pool, `{"cidr": "100.64.0.0/16", "via": ["a"]}`, `If-Match: "6"`, 412, api.CodeSeqMismatch},
		{"PUT " + pool, `{"cidr": "100.64.0.0/16"}`, "", 422, "via"},
		{"PUT " + pool, `{"cidr": "100.64.0.0/16", "via": "a"}`, "", 422, "via"},
		{"PUT " + pool, `{"cidr": "100.64.0.0/16", "via": ["a,b"]}`, "", 422, "cannot name a VM"},
		{"GET /v1/tenants/blue/prefixes", "", "", 200, `"via":["b"],"standby":["a"]`},
		{"PUT /v1/tenants/blue/dhcp", `{"dns": ["10.0.0.53"]}`, "", 200, `{"tenant":"blue","dns":["10.0.0.53"]}`},
		{"GET /v1/tenants/blue/dhcp", "", "", 200, `"dns":["10.0.0.53"]`},
		{"DELETE /v1/tenants/blue/dhcp", "", "", 200, `"dns":[]`},
		{"POST /v1/tenants/blue/vms/a/park", "", "", 200, `"host":""`},
		{"POST /v1/batch", `{"atomic": true, "ops": [` + moveBoth + `, {"op": "stop", "tenant": "blue", "vm": "c"}]}`, "Idempotency-Key: all", 200, "ops[2] was refused"},
		{"POST /v1/batch", `{"atomic": true, "ops": [` + moveBoth + `, {"op": "stop", "tenant": "blue", "vm": "C"}]}`, "", 200, "ops[2] was refused"},
		{"GET /v1/tenants/blue/vms/a", "", "", 200, `"parked":true`},
		{"POST /v1/batch", `{"atomic": true, "ops": [` + moveBoth + `]}`, "Idempotency-Key: all", 200, `"seq":12`},
		{"POST /v1/batch", `{"atomic": true, "ops": [` + moveBoth + `]}`, "Idempotency-Key: all", 200, `"seq":12`},
		{"POST /v1/batch", `{"ops": [` + moveBoth + `]}`, "Idempotency-Key: all", 422, api.CodeKeyReused},
		{"POST /v1/batch", `{"ops": [{"op": "put_prefix", "tenant": "blue", "name": "out", "cidr": "0.0.0.0/0", "via": ["a", "b"]}]}`, "", 200, `"via":["a","b"]`},
		{"DELETE " + pool, "", "", 200, `"cidr":"100.64.0.0/16"`},
		{"GET " + pool, "", "", 404, api.CodeNoPrefix},
	} {
		headers := strings.FieldsFunc(c.header, func(r rune) bool { return r == '\n' })
		if w := r.curl(c.line, c.body, headers...); w.Code != c.status || !strings.Contains(w.Body.String(), c.answer) {
			t.Errorf("%s %s got %d %s", c.line, c.body, w.Code, w.Body)
		}
	}
}

func TestALargeAtomicBatchIsOneEntryOfTheLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0).atLevel11()
	ops := make([]api.Op, api.MaxBatch)
	for i := range ops {
		ops[i] = api.Op{Verb: api.Start, Tenant: "blue", VM: fmt.Sprint("vm-", i), Host: "host-1"}
	}
	must(r.client.Start(t.Context(), "blue", "vm-999", "host-1"))
	if results, err := r.client.Atomic(t.Context(), ops); api.CodeOf(err) != api.CodeExists || !api.Refused(err) || results[0].Status != 424 {
		t.Fatalf("got %v", err)
	}
	if vms := must(r.client.VMs(t.Context(), "blue")); len(vms) != 1 {
		t.Errorf("the refused batch left %d VMs", len(vms))
	}
	if results := must(r.client.Atomic(t.Context(), ops[:999])); results[998].VM.Name != "vm-998" {
		t.Errorf("the last result is %+v", results[998])
	}
}

// Bug 781. host-1 has the VMs a and b, and is headless at first.
func TestAPrefixWithVMsOnAnAbsentHost(t *testing.T) {
	t.Parallel()
	r, from := newRig(t, 0).atLevel11(), new(fleettest.Reflector)
	put := func(name, cidr string, via []string, standby ...string) api.Op {
		return api.Op{Verb: api.PutPrefix, Tenant: "blue", Name: name, CIDR: cidr, Via: api.ListOf(via...), Standby: api.ListOf(standby...)}
	}
	const pool, spare, long = "100.64.0.0/16", "100.65.0.0/16", "100.64.0.0/24"
	for vm, host := range map[string]string{"a": "host-1", "b": "host-1", "far": "host-2"} {
		must(r.client.Start(t.Context(), "blue", vm, host))
	}
	must(r.client.Atomic(t.Context(), []api.Op{put("pool", pool, []string{"a", "b"}), put("spare", spare, []string{"far"}, "a"), put("long", long, []string{"far"})}))
	from.Join(r.fleet)
	r.fleet.Update(func(p *publisher.Publisher) { p.Tally.Follow(level.Highest, route.Absence{}) })
	headless := fleettest.Verdicts(2)
	headless.Headless.Add(1)
	from.Send(headless)

	deleteLong := api.Op{Verb: api.DeletePrefix, Tenant: "blue", Name: "long"}
	for _, op := range []api.Op{put("spare", spare, []string{"far"}, "a", "b"), put("pool", pool, []string{"b"}), put("pool", pool, []string{"b"}, "a"), deleteLong} {
		if _, err := r.client.Do(t.Context(), op); api.CodeOf(err) != api.CodeHostDown {
			t.Errorf("%+v got %v", op, err)
		}
	}
	for op, want := range map[api.Op]int{put("spare", spare, []string{"a"}): 1, put("long", long, nil): 0, {Verb: api.Stop, Tenant: "blue", VM: "b"}: 1} {
		result := must(r.client.Do(t.Context(), op))
		var needed []route.Placement
		r.machine.Read(func(state *intent.State) { needed = state.PrefixHosts(result) })
		ended, end := context.WithCancel(t.Context())
		end()
		if len(needed) != want || r.fleet.AwaitUnlessDown(ended, needed) != (want == 0) {
			t.Errorf("a wait for %+v needs %v, or ends without", op, needed)
		}
	}

	from.Send(fleettest.Verdicts(2))
	must(r.client.Do(t.Context(), deleteLong))
	must(r.client.Do(t.Context(), put("pool", pool, []string{"far"}, "a"))) // a member may stay while its host is down
	if _, err := r.client.Do(t.Context(), put("long", long, []string{"a"})); api.CodeOf(err) != api.CodeHostDown {
		t.Errorf("a new member on a host that is down got %v", err)
	}
	if !r.fleet.AwaitUnlessDown(t.Context(), []route.Placement{{Host: 1, Seq: 1}}) {
		t.Error("a wait needs a host that is down")
	}
}

// Bug 1500.
func TestAnAtomicBatchWithAnInvalidOpCallsNoSavedOpAborted(t *testing.T) {
	t.Parallel()
	r := newStillRig(t, api.Op{Verb: api.Start, Tenant: "blue", VM: "web", Host: "host-1", Key: "k"})
	batch := api.Batch{Atomic: true, Ops: []api.Op{
		{Verb: api.Start, Tenant: "blue", VM: "web", Host: "host-1", Key: "k"},
		{Verb: api.Start, Tenant: "blue", VM: "db", Host: "host-1", Key: "new"},
		{Verb: api.Start, Tenant: "blue", VM: "No Name", Host: "host-1"},
	}}
	w := r.curl("POST /v1/batch", string(must(json.Marshal(batch))))
	var answer struct{ Results []api.Result }
	if err := json.Unmarshal(w.Body.Bytes(), &answer); err != nil || len(answer.Results) != 3 {
		t.Fatalf("the batch got %d %s", w.Code, w.Body)
	}
	for i, want := range []int{200, 424, 422} {
		if got := answer.Results[i].Status; got != want {
			t.Errorf("op %d got %d, and not %d", i, got, want)
		}
	}
}

// Bug 1555.
func TestAVMReturnsToAPrefixOnlyIfItsHostsCopyHasIt(t *testing.T) {
	t.Parallel()
	for ahead, want := range map[int]string{-1: api.CodeHostDown, 0: "", 1: api.CodeHostDown} {
		t.Run(fmt.Sprintf("the host is %d changes past the join", ahead), func(t *testing.T) {
			t.Parallel()
			r, from := newRig(t, 0), new(fleettest.Reflector)
			must(r.replica.Propose(t.Context(), intent.Command{Raise: level.L12}))
			via := func(vms ...string) api.Op {
				return api.Op{Verb: api.PutPrefix, Tenant: "blue", Name: "pool", CIDR: "100.64.0.0/16", Via: api.ListOf(vms...), DespiteHeadless: true}
			}
			must(r.client.Start(t.Context(), "blue", "a", "host-1"))
			must(r.client.Start(t.Context(), "blue", "far", "host-2"))
			joined := must(r.client.Do(t.Context(), via("a", "far"))).Prefix.Seq
			headless := fleettest.Verdicts(2)
			headless.Headless.Add(1)
			must(r.replica.Propose(t.Context(), intent.Command{Absence: route.Absence{Number: 1, Hosts: headless.Headless}}))
			from.Join(r.fleet)
			from.Send(headless)
			must(r.client.Do(t.Context(), via("far")))
			from.Send(fleettest.Settled(route.Seq(int(joined)+ahead), 1))
			if _, err := r.client.Do(t.Context(), via("a", "far")); api.CodeOf(err) != want || (err == nil) != (want == "") {
				t.Errorf("the put got %v", err)
			}
		})
	}
}
