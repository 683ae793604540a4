package control

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

func TestOpsThatCanNeverBeValidStayOutOfTheLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	huge := strings.Repeat("0", 900_000)
	for name, op := range map[string]api.Op{
		"verb":             {Verb: api.Verb(huge)},
		"name":             {Verb: api.Stop, Tenant: "blue", VM: huge},
		"key":              {Verb: api.Stop, Tenant: "blue", VM: "web", Key: huge},
		"unused field":     {Verb: api.Stop, Tenant: "blue", VM: "web", CIDR: huge},
		"padded port":      {Verb: api.PutHost, Host: "host-3", ID: 3, Address: "127.0.2.3:" + huge + "4790"},
		"loopback address": {Verb: api.Start, Tenant: "blue", VM: "web", Host: "host-1", Address: "127.0.0.1"},
	} {
		before := r.log.proposed()
		if results := must(r.client.Batch(t.Context(), []api.Op{op})); results[0].Status != 422 {
			t.Errorf("%s: got %d", name, results[0].Status)
		}
		if grew := r.log.proposed() - before; grew != 0 {
			t.Errorf("%s: the log grew by %d bytes", name, grew)
		}

		valid := api.Op{Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/16"}
		before = r.log.proposed()
		results := must(r.client.Batch(t.Context(), []api.Op{valid, op, valid}))
		if results[0].Status != 200 || results[1].Status != 422 || results[2].Status != 200 {
			t.Errorf("%s, between valid ops: got %d, %d and %d", name, results[0].Status, results[1].Status, results[2].Status)
		}
		if grew := r.log.proposed() - before; grew > 200 {
			t.Errorf("%s, between valid ops: the log grew by %d bytes", name, grew)
		}
	}
}

// This test is not parallel, because it counts what the whole process allocates.
func TestAMalformedBatchTakesLittleMemory(t *testing.T) {
	r := newRig(t, 0)
	batchOf := func(n int, op string) string { return `{"ops":[` + strings.Repeat(op+",", n-1) + op + `]}` }
	for _, tc := range []struct{ name, body, key string }{
		{"too many ops", batchOf(340_000, `{}`), "k"},
		{"too many numbers", batchOf(500_000, `0`), "k"},
		{"a long key for every op", batchOf(api.MaxBatch, `{"op":"stop"}`), strings.Repeat("k", 16_000)},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		w := r.curl("POST /v1/batch", tc.body, "Idempotency-Key: "+tc.key)
		runtime.ReadMemStats(&after)
		if took := (after.TotalAlloc - before.TotalAlloc) >> 20; w.Code/100 != 4 || took > 12 {
			t.Errorf("%s: got %d, and took %d MiB", tc.name, w.Code, took)
		}
	}

	// Commas and brackets in a string are not values.
	key := strings.Repeat(`,[{\"`, 50)
	if w := r.curl("POST /v1/batch", batchOf(api.MaxBatch, `{"op":"stop","tenant":"blue","vm":"web","if_match":1,"key":"`+key+`"}`)); w.Code != 200 {
		t.Errorf("a full batch got %d %.200s", w.Code, w.Body)
	}
}

func TestCIDRsThatCannotWorkAreRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	for cidr, reason := range map[string]string{
		"0.1.0.0/16":       "this network",
		"127.5.0.0/16":     "loopback",
		"169.254.7.0/24":   "link-local",
		"169.0.0.0/8":      "link-local",
		"169.254.0.0/15":   "link-local",
		"224.0.0.0/8":      "multicast",
		"239.1.1.0/29":     "multicast",
		"255.255.255.0/24": "reserved",
	} {
		if w := r.curl("PUT /v1/tenants/red", `{"cidr":"`+cidr+`"}`); w.Code != 422 || !strings.Contains(w.Body.String(), reason) {
			t.Errorf("%s got %d %s", cidr, w.Code, w.Body)
		}
		r.curl("DELETE /v1/tenants/red", "")
	}
	for _, cidr := range []string{"1.0.0.0/8", "100.64.0.0/10", "126.0.0.0/8", "128.0.0.0/8", "169.253.0.0/16", "169.255.0.0/16", "223.0.0.0/8"} {
		must(r.client.PutTenant(t.Context(), "red", cidr))
		must(r.client.DeleteTenant(t.Context(), "red"))
	}
}

func TestHeadOfTheChangesIsAnswered(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	req := httptest.NewRequestWithContext(ctx, http.MethodHead, "/v1/changes", nil)
	req.Header.Set("Authorization", "Bearer secret")
	w := httptest.NewRecorder()
	r.web.ServeHTTP(w, req)
	if ctx.Err() != nil || w.Code != 200 || w.Header().Get("Content-Type") != "text/event-stream" {
		t.Errorf("got %d %v; the wait ended with: %v", w.Code, w.Header(), ctx.Err())
	}
}

func TestOpenAPIHas202WhereverAWriteMayWait(t *testing.T) {
	t.Parallel()
	var document struct {
		Paths map[string]map[string]struct {
			Parameters []struct{ Name string }
			Responses  map[string]struct{ Content json.RawMessage }
		}
	}
	if err := json.Unmarshal(newRig(t, 0).curl("GET /openapi.json", "").Body.Bytes(), &document); err != nil {
		t.Fatal(err)
	}
	waiting := 0
	for path, methods := range document.Paths {
		for method, op := range methods {
			want := ""
			for _, p := range op.Parameters {
				if p.Name == "wait" {
					want = string(op.Responses["200"].Content)
					waiting++
				}
			}
			if got := string(op.Responses["202"].Content); got != want || op.Responses["default"].Content == nil {
				t.Errorf("%s %s has the answers %s", method, path, op.Responses)
			}
		}
	}
	if waiting < 8 {
		t.Errorf("only %d operations can wait", waiting)
	}
}

func TestABodyThatBreaksOffIsTheCallersFault(t *testing.T) {
	t.Parallel()
	req := httptest.NewRequest(http.MethodPost, "/v1/tenants/blue/vms", iotest.ErrReader(io.ErrUnexpectedEOF))
	req.Header.Set("Authorization", "Bearer secret")
	w := httptest.NewRecorder()
	newRig(t, 0).web.ServeHTTP(w, req)
	if w.Code != 400 {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}
