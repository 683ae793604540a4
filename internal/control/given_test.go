package control

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
)

// Bug 1250.
func TestAValueThatIsMissingNullOrEmptyIsRefusedAloneAndInABatch(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0).atLevel11()
	must(r.client.PutGroup(t.Context(), "blue", "web", api.Rule{Direction: api.Out}))
	must(r.client.Start(t.Context(), "blue", "a", "host-1"))
	seq := r.machine.Seq()
	const blue, absent, null, empty = "/v1/tenants/blue", "", "null", `""`
	// A write has the fields that both of its forms need, and then those of the request alone and those of a batch's op.
	type write struct{ request, both, alone, op string }
	start := write{"POST " + blue + "/vms", `"host":"host-1"`, `"name":"b"`, `"op":"start","tenant":"blue","vm":"b"`}
	setGroups := write{"PUT " + blue + "/vms/a/groups", "", "", `"op":"set_groups","tenant":"blue","vm":"a"`}
	untrack := setGroups
	untrack.both = `"groups":["web"]`
	for _, c := range []struct {
		write
		field  string
		values []string
	}{
		{start, "address", []string{null, empty}},
		{start, "mac", []string{null, empty}},
		{start, "port", []string{null, empty}},
		{start, "groups", []string{null}},
		{start, "untracked", []string{null}},
		{setGroups, "groups", []string{absent, null}},
		{untrack, "untracked", []string{null}},
		{write{"PUT " + blue + "/prefixes/p", `"cidr":"100.64.0.0/16"`, "", `"op":"put_prefix","tenant":"blue","name":"p"`}, "via", []string{absent, null}},
		{write{"PUT " + blue + "/prefixes/p", `"cidr":"100.64.0.0/16","via":[]`, "", `"op":"put_prefix","tenant":"blue","name":"p"`}, "despite_headless", []string{null}},
		{write{"PUT " + blue + "/dhcp", "", "", `"op":"put_dhcp","tenant":"blue"`}, "dns", []string{absent, null}},
		{write{"PUT " + blue + "/groups/web", "", "", `"op":"put_group","tenant":"blue","name":"web"`}, "rules", []string{absent, null}},
		{write{"PUT " + blue + "/quota", "", "", `"op":"set_quota","tenant":"blue"`}, "max_vms", []string{absent, null}},
		{write{"PUT /v1/tenants/red", `"cidr":"10.0.0.0/16"`, "", `"op":"put_tenant","tenant":"red"`}, "cidr6", []string{null, empty}},
		{write{"PUT /v1/hosts/host-3", `"id":3,"address":"192.0.2.3:4790"`, "", `"op":"put_host","host":"host-3"`}, "pod", []string{null, empty}},
		{write{"PUT /v1/hosts/host-1/pod", "", "", `"op":"set_pod","host":"host-1"`}, "pod", []string{null, empty}},
	} {
		for _, value := range c.values {
			object := func(fields string) string {
				if value != absent {
					fields += fmt.Sprintf(" %q:%s", c.field, value)
				}
				return "{" + strings.Join(strings.Fields(c.both+" "+fields), ",") + "}"
			}
			if w := r.curl(c.request, object(c.alone)); w.Code != http.StatusUnprocessableEntity || !strings.Contains(w.Body.String(), c.field) {
				t.Errorf("%s %s got %d %s", c.request, object(c.alone), w.Code, w.Body)
			}
			w := r.curl("POST /v1/batch", `{"ops":[`+object(c.op)+`]}`)
			var answer api.BatchResults
			must(0, json.Unmarshal(w.Body.Bytes(), &answer))
			if len(answer.Results) != 1 || answer.Results[0].Status != http.StatusUnprocessableEntity || !strings.Contains(w.Body.String(), c.field) {
				t.Errorf("a batch of %s got %d %s", object(c.op), w.Code, w.Body)
			}
		}
	}
	for request, body := range map[string]string{
		"POST /v1/batch":      `{"atomic": null, "ops": [{"op": "stop", "tenant": "blue", "vm": "a"}]}`,
		"PUT /v1/tokens/desk": `{"role": "admin", "ttl_seconds": null, "sha256": "` + api.HashSecret("desk") + `"}`,
	} {
		if w := r.curl(request, body); w.Code != http.StatusUnprocessableEntity || !strings.Contains(w.Body.String(), "is null") {
			t.Errorf("%s %s got %d %s", request, body, w.Code, w.Body)
		}
	}
	if r.machine.Seq() != seq {
		t.Error("a refused request changed something")
	}

	// The Go client writes out the lists that it means to be empty.
	must(r.client.Atomic(t.Context(), []api.Op{{Verb: api.PutPrefix, Tenant: "blue", Name: "p", CIDR: "100.64.0.0/16"}, {Verb: api.PutDHCP, Tenant: "blue"}}))
}

// Bug 1250.
func TestAFieldThatIsGivenTwiceIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0).atLevel11()
	seq := r.machine.Seq()
	for _, c := range [][2]string{
		{"POST /v1/tenants/blue/vms", `{"name": "a", "host": "host-1", "host": "host-2"}`},
		{"POST /v1/tenants/blue/vms", `{"name": "a", "host": "host-1", "Host": "host-2"}`},
		{"PUT /v1/tenants/blue/groups/web", `{"rules": [{"direction": "in", "cidr": "10.0.0.0/24", "cidr": "0.0.0.0/0"}]}`},
		{"PUT /v1/tenants/blue/groups/web", `{"rules": [{"direction": "out"}], "rules": []}`},
		{"POST /v1/batch", `{"ops": [{"op": "start", "tenant": "blue", "vm": "a", "vm": "b", "host": "host-1"}]}`},
	} {
		if w := r.curl(c[0], c[1]); w.Code != http.StatusUnprocessableEntity || !strings.Contains(w.Body.String(), "given twice") {
			t.Errorf("%s %s got %d %s", c[0], c[1], w.Code, w.Body)
		}
	}
	if r.machine.Seq() != seq {
		t.Error("a refused request changed something")
	}
}

// Bug 1253.
func TestOnlyItsGroupsTakeAStartPast4KiB(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0).atLevel11()
	if w := r.curl("POST /v1/tenants/blue/vms", `{"host": "host-1", "name": "`+strings.Repeat("b", 5000)+`"}`); w.Code != http.StatusRequestEntityTooLarge {
		t.Errorf("a start of 5 kB got %d %s", w.Code, w.Body)
	}
	var names []string
	for i := range api.MaxVMGroups {
		names = append(names, must(r.client.PutGroup(t.Context(), "blue", fmt.Sprintf("%063d", i))).Name)
	}
	must(r.client.Do(t.Context(), api.Op{Verb: api.Start, Tenant: "blue", VM: "b", Host: "host-1", Groups: api.ListOf(names...)}))
}

// Bug 1254.
func TestAStreamOfAnEmptyTenantIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	if w := r.curl("HEAD /v1/changes?tenant=", ""); w.Code != http.StatusUnprocessableEntity {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
	if w := r.curl("HEAD /v1/changes?tenant=", "", "User-Agent: Go-http-client/2.0"); w.Code != http.StatusOK {
		t.Errorf("the previous release's Go client got %d %s", w.Code, w.Body)
	}
}

// Bug 1261.
func TestOpenAPIHasWhatTheAPITakes(t *testing.T) {
	t.Parallel()
	var document struct {
		Paths      map[string]json.RawMessage
		Components struct {
			Schemas map[string]struct{ Properties map[string]struct{ Type any } }
		}
	}
	must(0, json.Unmarshal(newRig(t, 0).curl("GET /openapi.json", "").Body.Bytes(), &document))
	if document.Paths[api.CAPath] == nil {
		t.Errorf("it lacks %s", api.CAPath)
	}
	for field, want := range map[string]string{"if_match": "[integer null]", "via": "array", "rules": "array", "address": "string", "max_vms": "integer"} {
		if got := fmt.Sprint(document.Components.Schemas["Op"].Properties[field].Type); got != want {
			t.Errorf("an op's %s is of the type %s, want %s", field, got, want)
		}
	}
}
