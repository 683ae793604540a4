package control

import (
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/kestrel-mobile/perch/api"
)

func TestNoPartOfARequestIsPassedOver(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	must(r.client.PutTenant(t.Context(), "blue", "10.0.0.0/16"))
	const start, move, network = "POST /v1/tenants/blue/vms", "POST /v1/tenants/blue/vms/web/move", `{"cidr":"10.0.0.0/16"}`
	grant := func(fields string) string { return `{"sha256":"` + api.HashSecret("s") + `",` + fields + `}` }
	before := r.machine.Seq()
	for _, c := range []struct {
		line, body, header string
		status             int
		cause              string
	}{
		{start, `{"name":"web","host":"host-1","address":""}`, "", 422, "body.address"},
		{"POST /v1/batch", `{"ops":[{"op":"start","tenant":"blue","vm":"web","host":"host-1","address":""}]}`, "", 200, "the address is empty"},
		{start, `{"name":"web","host":"host-1"}`, `Idempotency-Key: ""`, 422, "it is empty"},
		{"PUT /v1/tokens/t", grant(`"role":"admin","ttl_seconds":0`), "", 422, "body.ttl_seconds"},
		{"PUT /v1/tokens/t", grant(`"role":"admin","TTL_Seconds":0`), "", 422, "ttl_seconds"},
		{"PUT /v1/tokens/t", grant(`"role":"join","joins":"host","ttl_seconds":9,"node":""`), "", 422, "body.node"},
		{"PUT /v1/tenants/blue/quota", `{"max_vms":500.0}`, "", 422, "max_vms cannot be the number 500.0"},
		{move, `{"host":"host-2"}`, `If-Match: "4", "5"`, 400, "a list"},
		{move, `{"host":"host-2"}`, `If-Match: W/"4"`, 400, "a weak tag"},
		{"PUT /v1/tenants/red", network, "If-Match: *", 412, "forbids creating"},
		{"PUT /v1/tenants/blue", network, "If-None-Match: *", 412, "If-None-Match"},
		{"GET /v1/tenants?limit=1&limit=2", "", "", 400, "query.limit: it is given twice"},
	} {
		if w := r.curl(c.line, c.body, c.header); w.Code != c.status || !strings.Contains(w.Body.String(), c.cause) {
			t.Errorf("%s %s with %q got %d %s", c.line, c.body, c.header, w.Code, w.Body)
		}
	}

	twice := httptest.NewRequest("DELETE", "/v1/tenants/blue", nil)
	twice.Header = map[string][]string{"Authorization": {"Bearer secret"}, "If-Match": {"*", `"4"`}}
	w := httptest.NewRecorder()
	r.web.ServeHTTP(w, twice)
	if w.Code != 400 {
		t.Errorf("two If-Match headers got %d %s", w.Code, w.Body)
	}
	if r.machine.Seq() != before {
		t.Error("a refused request changed something")
	}
}

func TestARequestMayComeFromWindows(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	const body = "{\r\n\"cidr\": \"10.0.0.0/16\"}\r\n"
	wide := must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(body))
	for _, c := range []struct{ line, body, header string }{
		{"PUT /v1/tenants/marked", "\ufeff" + body, ""},
		{"PUT /v1/tenants/wide", wide, ""},
		{"DELETE /v1/tenants/wide", "\ufeff{}\r\n", ""},
		{"GET /v1/tenants/marked", "", "Authorization: bearer  \ufeffsecret"},
	} {
		if w := r.curl(c.line, c.body, c.header); w.Code != 200 {
			t.Errorf("%s got %d %s", c.line, w.Code, w.Body)
		}
	}
}
