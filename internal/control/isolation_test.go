package control

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/httpapi"
)

// These tests go over every endpoint that the API has, so a new one must be
// thought about here: who may call it, what it shows a tenant, and whether it
// may go on with a token that has been revoked elsewhere.

// audiences repeats who may call each endpoint, so that none is opened to more callers by a slip.
var audiences = map[string]httpapi.Audience{
	"GET /v1/ca":            httpapi.Anyone,
	"GET /openapi.json":     httpapi.Anyone,
	"GET /openapi.yaml":     httpapi.Anyone,
	"GET /openapi-3.0.json": httpapi.Anyone,
	"GET /openapi-3.0.yaml": httpapi.Anyone,
	"GET /healthz":          httpapi.Anyone,
	"GET /readyz":           httpapi.Anyone,

	"POST /v1/join": httpapi.Invited,

	"GET /{$}":            httpapi.Anyone, // the console, whose files hold no data
	"GET /console/{file}": httpapi.Anyone,

	"/": httpapi.Bearers, // which says that there is no such endpoint

	"GET /v1/tenants":                                 httpapi.Tenants,
	"GET /v1/tenants/{tenant}":                        httpapi.Tenants,
	"GET /v1/tenants/{tenant}/quota":                  httpapi.Tenants,
	"GET /v1/tenants/{tenant}/vms":                    httpapi.Tenants,
	"GET /v1/tenants/{tenant}/vms/{vm}":               httpapi.Tenants,
	"GET /v1/tenants/{tenant}/vms/{vm}/placement":     httpapi.Tenants,
	"POST /v1/tenants/{tenant}/vms":                   httpapi.Tenants,
	"POST /v1/tenants/{tenant}/vms/{vm}/move":         httpapi.Tenants,
	"DELETE /v1/tenants/{tenant}/vms/{vm}":            httpapi.Tenants,
	"GET /v1/tenants/{tenant}/addresses/{ip}/history": httpapi.Tenants,
	"POST /v1/tenants/{tenant}/vms/{vm}/park":         httpapi.Tenants,
	"GET /v1/tenants/{tenant}/prefixes":               httpapi.Tenants,
	"GET /v1/tenants/{tenant}/prefixes/{name}":        httpapi.Tenants,
	"PUT /v1/tenants/{tenant}/prefixes/{name}":        httpapi.Tenants,
	"DELETE /v1/tenants/{tenant}/prefixes/{name}":     httpapi.Tenants,
	"GET /v1/tenants/{tenant}/dhcp":                   httpapi.Tenants,
	"PUT /v1/tenants/{tenant}/dhcp":                   httpapi.Tenants,
	"DELETE /v1/tenants/{tenant}/dhcp":                httpapi.Tenants,
	"GET /v1/tenants/{tenant}/groups":                 httpapi.Tenants,
	"GET /v1/tenants/{tenant}/groups/{name}":          httpapi.Tenants,
	"PUT /v1/tenants/{tenant}/groups/{name}":          httpapi.Tenants,
	"DELETE /v1/tenants/{tenant}/groups/{name}":       httpapi.Tenants,
	"GET /v1/tenants/{tenant}/vms/{vm}/groups":        httpapi.Tenants,
	"PUT /v1/tenants/{tenant}/vms/{vm}/groups":        httpapi.Tenants,
	"DELETE /v1/tenants/{tenant}/vms/{vm}/groups":     httpapi.Tenants,
	"GET /v1/changes":                                 httpapi.Tenants,
	"GET /v1/version":                                 httpapi.Tenants,
	"POST /v1/batch":                                  httpapi.Tenants,

	"GET /metrics":                  httpapi.Readers,
	"GET /v1/pods":                  httpapi.Readers,
	"GET /v1/pods/{pod}":            httpapi.Readers,
	"GET /v1/edges":                 httpapi.Readers,
	"GET /v1/edges/{edge}":          httpapi.Readers,
	"GET /v1/series":                httpapi.Readers,
	"GET /v1/status":                httpapi.Readers,
	"GET /v1/limits":                httpapi.Readers,
	"GET /v1/members":               httpapi.Readers,
	"GET /v1/search":                httpapi.Readers,
	"GET /v1/health":                httpapi.Readers,
	"GET /v1/fleet":                 httpapi.Readers,
	"GET /v1/trace":                 httpapi.Readers,
	"GET /v1/hosts":                 httpapi.Readers,
	"GET /v1/hosts/{host}":          httpapi.Readers,
	"GET /v1/hosts/{host}/vms":      httpapi.Readers,
	"GET /v1/hosts/{host}/routes":   httpapi.Readers,
	"GET /v1/hosts/{host}/summary":  httpapi.Readers,
	"GET /v1/hosts/{host}/timeline": httpapi.Readers,

	"PUT /v1/tenants/{tenant}":          httpapi.Admins,
	"DELETE /v1/tenants/{tenant}":       httpapi.Admins,
	"PUT /v1/hosts/{host}":              httpapi.Admins,
	"DELETE /v1/hosts/{host}":           httpapi.Admins,
	"POST /v1/hosts/{host}/drain":       httpapi.Admins,
	"POST /v1/hosts/{host}/undrain":     httpapi.Admins,
	"PUT /v1/edges/{edge}":              httpapi.Admins,
	"DELETE /v1/edges/{edge}":           httpapi.Admins,
	"PUT /v1/hosts/{host}/pod":          httpapi.Admins,
	"DELETE /v1/hosts/{host}/pod":       httpapi.Admins,
	"DELETE /v1/members/{name}":         httpapi.Admins,
	"PUT /v1/limits/host":               httpapi.Admins,
	"PUT /v1/tenants/{tenant}/quota":    httpapi.Admins,
	"DELETE /v1/tenants/{tenant}/quota": httpapi.Admins,
	"POST /v1/upgrade/finish":           httpapi.Admins,
	"GET /v1/backup":                    httpapi.Admins,
	"GET /v1/tokens":                    httpapi.Admins,
	"PUT /v1/tokens/{name}":             httpapi.Admins,
	"DELETE /v1/tokens/{name}":          httpapi.Admins,
	"GET /debug/pprof/":                 httpapi.Admins,
	"GET /debug/pprof/profile":          httpapi.Admins,
}

// A try is a request, in which T stands for a tenant.
type try struct{ line, body string }

// tries has requests that succeed, for each endpoint that is open to tenants and
// each that needs a body or a query to get anywhere.
var tries = map[string][]try{
	"GET /v1/version":                                 {{"GET /v1/version", ""}},
	"GET /v1/tenants":                                 {{"GET /v1/tenants", ""}, {"GET /v1/tenants?limit=1", ""}, {"GET /v1/tenants?after=blue", ""}},
	"GET /v1/tenants/{tenant}":                        {{"GET /v1/tenants/T", ""}},
	"GET /v1/tenants/{tenant}/quota":                  {{"GET /v1/tenants/T/quota", ""}},
	"GET /v1/tenants/{tenant}/vms":                    {{"GET /v1/tenants/T/vms", ""}},
	"GET /v1/tenants/{tenant}/vms/{vm}":               {{"GET /v1/tenants/T/vms/web", ""}},
	"GET /v1/tenants/{tenant}/vms/{vm}/placement":     {{"GET /v1/tenants/T/vms/web/placement", ""}},
	"POST /v1/tenants/{tenant}/vms":                   {{"POST /v1/tenants/T/vms", `{"name":"db","host":"host-1"}`}},
	"POST /v1/tenants/{tenant}/vms/{vm}/move":         {{"POST /v1/tenants/T/vms/web/move", `{"host":"host-2"}`}},
	"DELETE /v1/tenants/{tenant}/vms/{vm}":            {{"DELETE /v1/tenants/T/vms/web", ""}},
	"GET /v1/tenants/{tenant}/addresses/{ip}/history": {{"GET /v1/tenants/T/addresses/10.0.0.1/history", ""}},
	"GET /v1/changes":                                 {{"GET /v1/changes?after=0", ""}, {"GET /v1/changes?after=0&tenant=T", ""}, {"GET /v1/changes?tenant=T", ""}},
	"POST /v1/tenants/{tenant}/vms/{vm}/park":         {{"POST /v1/tenants/T/vms/web/park", ""}},
	"GET /v1/tenants/{tenant}/prefixes":               {{"GET /v1/tenants/T/prefixes", ""}},
	"GET /v1/tenants/{tenant}/prefixes/{name}":        {{"GET /v1/tenants/T/prefixes/pool", ""}},
	"PUT /v1/tenants/{tenant}/prefixes/{name}":        {{"PUT /v1/tenants/T/prefixes/way-out", `{"cidr":"0.0.0.0/0","via":["web"]}`}},
	"DELETE /v1/tenants/{tenant}/prefixes/{name}":     {{"DELETE /v1/tenants/T/prefixes/pool", ""}},
	"GET /v1/tenants/{tenant}/dhcp":                   {{"GET /v1/tenants/T/dhcp", ""}},
	"PUT /v1/tenants/{tenant}/dhcp":                   {{"PUT /v1/tenants/T/dhcp", `{"dns":["10.0.0.54"]}`}},
	"DELETE /v1/tenants/{tenant}/dhcp":                {{"DELETE /v1/tenants/T/dhcp", ""}},
	"GET /v1/tenants/{tenant}/groups":                 {{"GET /v1/tenants/T/groups", ""}},
	"GET /v1/tenants/{tenant}/groups/{name}":          {{"GET /v1/tenants/T/groups/web", ""}},
	"PUT /v1/tenants/{tenant}/groups/{name}":          {{"PUT /v1/tenants/T/groups/db", `{"rules":[{"direction":"in","group":"web"}]}`}},
	"DELETE /v1/tenants/{tenant}/groups/{name}":       {{"DELETE /v1/tenants/T/groups/web", ""}},
	"GET /v1/tenants/{tenant}/vms/{vm}/groups":        {{"GET /v1/tenants/T/vms/web/groups", ""}},
	"PUT /v1/tenants/{tenant}/vms/{vm}/groups":        {{"PUT /v1/tenants/T/vms/web/groups", `{"groups":["web"]}`}},
	"DELETE /v1/tenants/{tenant}/vms/{vm}/groups":     {{"DELETE /v1/tenants/T/vms/web/groups", ""}},
	"POST /v1/batch": {{"POST /v1/batch", `{"ops":[{"op":"stop","tenant":"T","vm":"web"}, {"op":"start","tenant":"blue","vm":"db","host":"host-1","key":"shared"},
		{"op":"delete_tenant","tenant":"T"}, {"op":"put_tenant","tenant":"T","cidr":"10.1.0.0/16"}, {"op":"delete_host","host":"host-2"},
		{"op":"put_host","tenant":"blue","host":"host-3","id":3,"address":"127.0.2.3:1"}]}`}},

	"GET /v1/search":                 {{"GET /v1/search?q=web", ""}},
	"GET /v1/trace":                  {{"GET /v1/trace?tenant=T&address=web", ""}},
	"PUT /v1/tenants/{tenant}":       {{"PUT /v1/tenants/green", `{"cidr":"10.0.0.0/16"}`}},
	"PUT /v1/hosts/{host}":           {{"PUT /v1/hosts/host-3", `{"id":3,"address":"127.0.2.3:1"}`}},
	"PUT /v1/hosts/{host}/pod":       {{"PUT /v1/hosts/host-1/pod", `{"pod":"east"}`}},
	"PUT /v1/edges/{edge}":           {{"PUT /v1/edges/edge-1", `{"id":1,"address":"127.0.3.1:1","pod":"east","reflector":"reflector-1"}`}},
	"PUT /v1/limits/host":            {{"PUT /v1/limits/host", `{"max_vms":5}`}},
	"PUT /v1/tenants/{tenant}/quota": {{"PUT /v1/tenants/T/quota", `{"max_vms":5}`}},
	"POST /v1/join":                  {{"POST /v1/join", joinBody()}},
	"PUT /v1/tokens/{name}":          {{"PUT /v1/tokens/new", `{"role":"admin","sha256":"` + api.HashSecret("new") + `"}`}},
}

func joinBody() string {
	csr := must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	return string(must(json.Marshal(api.JoinRequest{Name: "host-3", Address: "127.0.2.3", CSR: csr})))
}

// withoutMajority is the endpoints that go by this server's own tokens, because
// they must work when there is no majority to ask. They change nothing.
var withoutMajority = []string{
	"/", "GET /metrics", "GET /debug/pprof/", "GET /debug/pprof/profile", "GET /v1/status", "GET /v1/series",
	"GET /v1/hosts", "GET /v1/hosts/{host}", "GET /v1/hosts/{host}/timeline",
	"GET /v1/health", "GET /v1/fleet", "GET /v1/members",
	"GET /v1/pods", "GET /v1/pods/{pod}", "GET /v1/edges", "GET /v1/edges/{edge}",
}

func triesFor(pattern string) []try {
	if known := tries[pattern]; known != nil {
		return known
	}
	line := strings.NewReplacer("{tenant}", "T", "{host}", "host-1", "{$}", "").Replace(pattern)
	if !strings.Contains(line, " ") {
		line = "GET " + line + "nothing"
	}
	return []try{{regexp.MustCompile(`\{.*?\}`).ReplaceAllString(line, "x"), ""}}
}

// send makes a request with a secret, and hangs up on a stream once it has said what it has.
func (r *rig) send(tr try, tenant, secret string) *httptest.ResponseRecorder {
	fill := func(text string) string { return regexp.MustCompile(`\bT\b`).ReplaceAllString(text, tenant) }
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	method, target, _ := strings.Cut(fill(tr.line), " ")
	req := httptest.NewRequestWithContext(ctx, method, target, strings.NewReader(fill(tr.body)))
	req.Header.Set("Authorization", "Bearer "+secret)
	req.Header.Set("Idempotency-Key", "shared")
	w := httptest.NewRecorder()
	r.web.ServeHTTP(hangsUp{w, cancel}, req)
	return w
}

type hangsUp struct {
	http.ResponseWriter
	hangUp func()
}

func (h hangsUp) Flush() { h.hangUp() }

func (hangsUp) SetReadDeadline(time.Time) error { return nil }

func eachEndpoint(t *testing.T, test func(t *testing.T, pattern string, who httpapi.Audience)) {
	t.Parallel()
	for pattern, declared := range newRig(t, 0).web.Audiences() {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			who, listed := audiences[pattern]
			if !listed {
				t.Fatal("say who may call this endpoint, in audiences")
			}
			if declared != who {
				t.Fatal("the endpoint is declared for another audience than it has in audiences")
			}
			test(t, pattern, who)
		})
	}
}

// blueWorld returns a rig in which blue runs a VM, and blue's secret. If it is
// crowded, the tenant crimson has the same names, addresses and keys.
func blueWorld(t *testing.T, crowded bool) (*rig, string) {
	r := newRig(t, 0).atLevel11()
	admin := r.client
	if crowded {
		must(admin.PutTenant(t.Context(), "crimson", "10.0.0.0/16"))
		must(admin.Do(t.Context(), api.Op{Verb: api.Start, Tenant: "crimson", VM: "db", Host: "host-2", Key: "shared"}))
		crimson := r.grant("crimson-ci", api.Grant{Role: api.OneTenant, Tenant: "crimson"})
		if w := r.send(try{"POST /v1/tenants/T/vms", `{"name":"web","host":"host-1"}`}, "crimson", crimson); w.Code != 200 {
			t.Fatal(w.Body)
		}
		must(admin.PutPrefix(t.Context(), "crimson", "default", "0.0.0.0/0", []string{"db"}, nil))
		must(admin.PutPrefix(t.Context(), "crimson", "pool", "100.64.0.0/16", []string{"web"}, nil))
		must(admin.PutDHCP(t.Context(), "crimson", "10.0.0.53"))
		must(admin.PutGroup(t.Context(), "crimson", "web", api.Rule{Direction: api.In}))
	}
	name := map[bool]string{false: "ops", true: "ops-for-crimson"}[crowded]
	r.curl("POST /v1/tenants/blue/vms", `{"name":"web","host":"host-1"}`, "Authorization: Bearer "+r.grant(name, api.Grant{Role: api.Admin}))
	r.curl("PUT /v1/tenants/blue/prefixes/pool", `{"cidr":"100.64.0.0/16","via":["web"]}`)
	r.curl("PUT /v1/tenants/blue/groups/web", `{"rules":[]}`)
	return r, r.grant("blue-ci", api.Grant{Role: api.OneTenant, Tenant: "blue"})
}

// Seqs are the cluster's, and do tell that others write; see docs/access.md. A port and a MAC spell the seq of a start.
var seqsAndTimes = regexp.MustCompile(`"seq":\d+|"port":"perch-\w{9}","mac":"[0-9a-f:]{17}"|"at":"[^"]*"|"age_ms":\d+,"ticket":"\w+"|id: \d+|Etag:\S+`)

func TestATenantCannotTellThatAnotherExists(t *testing.T) {
	eachEndpoint(t, func(t *testing.T, pattern string, who httpapi.Audience) {
		if who == httpapi.Tenants && tries[pattern] == nil {
			t.Fatal("tenants may call this endpoint: add the requests with which one might pry to tries")
		}
		alone, aloneSecret := blueWorld(t, false)
		crowded, crowdedSecret := blueWorld(t, true)
		crimson := func() string {
			return fmt.Sprint(crowded.curl("GET /v1/tenants/crimson/vms", "").Body, crowded.curl("GET /v1/tenants/crimson/prefixes", "").Body, crowded.curl("GET /v1/tenants/crimson/dhcp", "").Body)
		}
		before := crimson()
		for _, tenant := range []string{"crimson", "blue"} {
			if pattern == "POST /v1/batch" && tenant == "blue" { // the other batch has saved an op, and so has taken the key
				if after := crimson(); after != before {
					t.Errorf("the other tenant had %s, and has %s", before, after)
				}
				alone, aloneSecret = blueWorld(t, false)
				crowded, crowdedSecret = blueWorld(t, true)
				before = crimson()
			}
			for _, tr := range triesFor(pattern) {
				a, b := alone.send(tr, tenant, aloneSecret), crowded.send(tr, tenant, crowdedSecret)
				answer := func(w *httptest.ResponseRecorder) string {
					return seqsAndTimes.ReplaceAllString(fmt.Sprint(w.Code, w.Header(), w.Body), "")
				}
				switch {
				case strings.Contains(b.Body.String(), "crimson"):
					t.Errorf("%s speaks of the other tenant: %s", tr.line, b.Body)
				case who == httpapi.Anyone:
				case answer(a) != answer(b):
					t.Errorf("%s for %s tells the two apart:\n%s\n%s", tr.line, tenant, answer(a), answer(b))
				case who == httpapi.Tenants && tenant == "blue" && b.Code != 200, who != httpapi.Tenants && who != httpapi.Bearers && b.Code != 403:
					t.Errorf("%s for %s got %d %s", tr.line, tenant, b.Code, b.Body)
				}
			}
		}
		if after := crimson(); after != before {
			t.Errorf("the other tenant had %s, and has %s", before, after)
		}
	})
}

func TestEachRoleKeepsToItsEndpoints(t *testing.T) {
	eachEndpoint(t, func(t *testing.T, pattern string, who httpapi.Audience) {
		r, tr := newRig(t, 0), triesFor(pattern)[0]
		expect := func(who, secret string, status int) {
			if w := r.send(tr, "blue", secret); w.Code != status {
				t.Errorf("%s got %d %s, want %d", who, w.Code, w.Body, status)
			}
		}
		if who == httpapi.Anyone {
			return
		}
		expect("nobody", "", 401)
		expect("a stranger", "guess", 401)
		if who != httpapi.Invited && who != httpapi.Bearers {
			expect("an invitation", r.grant("new-host", api.Grant{Role: api.Invited, Joins: "host", TTLSeconds: 60}), 403)
		}
		if who != httpapi.Bearers && (who == httpapi.Admins || !strings.HasPrefix(pattern, "GET ")) {
			expect("a reader", r.grant("dashboard", api.Grant{Role: api.Reader}), 403)
		}
	})
}

func TestARevocationThatThisServerHasNotHeardCounts(t *testing.T) {
	eachEndpoint(t, func(t *testing.T, pattern string, who httpapi.Audience) {
		if who == httpapi.Anyone || slices.Contains(withoutMajority, pattern) {
			return
		}
		r, _ := blueWorld(t, false)
		if pattern == "GET /v1/version" { // which asks for a majority only while an upgrade is unfinished
			r = newRig(t, 0)
		}
		grant := api.Grant{Role: api.Admin}
		if who == httpapi.Invited {
			grant = api.Grant{Role: api.Invited, Joins: "host", TTLSeconds: 60}
		}
		secret, seq := r.grant("leaked", grant), r.machine.Seq()
		r.elsewhere("leaked", nil)
		w := r.send(triesFor(pattern)[0], "blue", secret)
		if !strings.Contains(w.Body.String(), "was revoked") || r.machine.Seq() != seq {
			t.Errorf("got %d %s\nCall reader.confirm first; or if the request was at fault, add a good one to tries.", w.Code, w.Body)
		}
	})
}

func TestForbiddenOpsDoNotReachAdmission(t *testing.T) {
	t.Parallel()
	r, secret := blueWorld(t, false)
	r.send(try{"POST /v1/batch", `{"ops":[{"op":"stop","tenant":"T","vm":"web"},{"op":"stop","tenant":"blue","vm":"web"}]}`}, "crimson", secret)
	if r.admission.Counts("crimson") {
		t.Error("one tenant used up another's pace")
	}
}

func TestATenantsNameIsNoHeirloom(t *testing.T) {
	t.Parallel()
	r, old := blueWorld(t, false)
	stop := try{"DELETE /v1/tenants/T/vms/web", ""}
	r.send(stop, "blue", old)
	must(r.client.DeleteTenant(t.Context(), "blue"))
	must(r.client.PutTenant(t.Context(), "blue", "10.0.0.0/16"))
	if w := r.send(try{"GET /v1/tenants/T", ""}, "blue", old); w.Code != 401 {
		t.Errorf("the earlier tenant's token got %d", w.Code)
	}
	heir := r.grant("blue-ci", api.Grant{Role: api.OneTenant, Tenant: "blue"})
	for _, tr := range []try{stop, {"GET /v1/changes?after=0", ""}, {"GET /v1/tenants/T/addresses/10.0.0.1/history", ""}} {
		if w := r.send(tr, "blue", heir); strings.Contains(w.Body.String(), "host-1") {
			t.Errorf("%s showed the earlier tenant's VM: %s", tr.line, w.Body)
		}
	}
}
