package enrol_test

import (
	"archive/zip"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
)

// This file makes the test data of a release, by running that release's own programs. testdata/releases/README.md says when.

const (
	exchangesFile = "exchanges.json"
	settingsFile  = ".config/perch/client.json"
	blueSecret    = "blue's secret"
)

// recordedNodes has the nodes whose directories are recorded, by the last number of their addresses.
var recordedNodes = map[string]int{"control-1": 1, "control-2": 2, "control-3": 3, "reflector-1": 5, "reflector-2": 6, "host-1": 11, "host-2": 12, "host-3": 13}

// An exchange is a request to the API, and what the recorded release answered.
// Each is a read of the final state or has an idempotency key, so it is owed that answer again.
type exchange struct {
	Request string          `json:"request"` // such as "GET /v1/tenants"
	Body    string          `json:"body,omitempty"`
	Key     string          `json:"key,omitempty"`
	Secret  string          `json:"secret,omitempty"` // or else the admin's
	Status  int             `json:"status"`
	Answer  json.RawMessage `json:"answer"`
}

// send makes an exchange's request to the server at the site's address n, and returns it with the answer.
func (s *site) send(n int, e exchange) (exchange, error) {
	settings := must(cli.LoadSettings(filepath.Join(s.dir, settingsFile)))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(settings.CA))
	client := http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}

	method, path, _ := strings.Cut(e.Request, " ")
	request := must(http.NewRequest(method, fmt.Sprintf("https://%s.%d:7400%s", s.net, n, path), strings.NewReader(e.Body)))
	request.Header.Set("Authorization", "Bearer "+settings.Token)
	if e.Secret != "" {
		request.Header.Set("Authorization", "Bearer "+e.Secret)
	}
	if e.Key != "" {
		request.Header.Set("Idempotency-Key", e.Key)
	}
	response, err := client.Do(request)
	if err != nil {
		return e, err
	}
	defer response.Body.Close()
	e.Status = response.StatusCode
	e.Answer, err = io.ReadAll(response.Body)
	return e, err
}

// A recorder keeps the exchanges that it makes.
type recorder struct {
	*site
	exchanges []exchange
}

func (r *recorder) do(status int, secret, request, body string) {
	r.Helper()
	e := exchange{Request: request, Body: body, Secret: secret}
	if !strings.HasPrefix(request, "GET") {
		e.Key = fmt.Sprint("key-", len(r.exchanges))
	}
	e = must(r.send(1, e))
	if e.Status != status {
		r.Fatalf("%s got %d %s", request, e.Status, e.Answer)
	}
	r.exchanges = append(r.exchanges, e)
}

// writeEverything makes every kind of write. In requests, # stands for the round.
func (r *recorder) writeEverything(round int) {
	do := func(secret, request, body string) {
		r.Helper()
		fill := strings.NewReplacer("#", fmt.Sprint(round))
		r.do(http.StatusOK, secret, fill.Replace(request), fill.Replace(body))
	}
	grant := func(secret, role string) string {
		return fmt.Sprintf(`{"sha256":%q,"role":%q}`, api.HashSecret(fmt.Sprint(secret, round)), role)
	}
	do("", "PUT /v1/tokens/reader-#", grant("reader-", "reader"))
	do("", "PUT /v1/tokens/revoked-#", grant("revoked-", "admin"))
	do("", "DELETE /v1/tokens/revoked-#", "")
	do("", "PUT /v1/tenants/deleted-#", `{"cidr":"10.9.0.0/24"}`)
	do("", "DELETE /v1/tenants/deleted-#", "")
	do("", "PUT /v1/hosts/removed-#", `{"id":1#,"address":"[2001:db8::#]:4790"}`)
	do("", "DELETE /v1/hosts/removed-#", "")
	do("", "PUT /v1/limits/host", `{"max_vms":50#}`)
	do("", "DELETE /v1/tenants/blue/quota", "")
	do("", "PUT /v1/tenants/blue/quota", `{"max_vms":4#}`)

	const vms = "/v1/tenants/blue/vms"
	for _, vm := range []string{"home", "moved", "stopped", "stopped-away"} {
		do(blueSecret, "POST "+vms, `{"name":"`+vm+`-#","host":"host-1"}`)
	}
	do("", "POST "+vms, `{"name":"chosen-#","host":"host-3","address":"10.0.200.#"}`)
	do(blueSecret, "POST "+vms+"/moved-#/move", `{"host":"host-2"}`)
	do(blueSecret, "POST "+vms+"/stopped-away-#/move", `{"host":"host-3"}`)
	do(blueSecret, "DELETE "+vms+"/stopped-#", "")
	do(blueSecret, "DELETE "+vms+"/stopped-away-#", "")
	// The first op is refused, and would succeed if a repeat tried it afresh.
	do(blueSecret, "POST /v1/batch", `{"ops":[{"op":"stop","tenant":"blue","vm":"batched-#"},{"op":"start","tenant":"blue","vm":"batched-#","host":"host-2"}]}`)

	const red = "/v1/tenants/red-#"
	do("", "PUT "+red, `{"cidr":"10.0.0.0/16","cidr6":"fd00:#::/64"}`)
	do("", "PUT "+red+"/dhcp", `{"dns":["192.0.2.54"]}`)
	do("", "DELETE "+red+"/dhcp", "")
	do("", "PUT "+red+"/dhcp", `{"dns":["192.0.2.53","2001:db8::53"]}`)
	do("", "PUT "+red+"/groups/web", `{"rules":[{"direction":"in","protocol":"tcp","ports":"80,8000-8080"},{"direction":"out","cidr":"10.0.0.0/8"}]}`)
	do("", "PUT "+red+"/groups/db", `{"rules":[{"direction":"in","group":"web"}]}`)
	do("", "PUT "+red+"/groups/deleted", `{"rules":[]}`)
	do("", "DELETE "+red+"/groups/deleted", "")
	do("", "POST "+red+"/vms", `{"name":"web","host":"host-1","groups":["web"],"mac":"52:54:00:12:34:5#"}`)
	do("", "POST "+red+"/vms", `{"name":"regrouped","host":"host-2","groups":["db"]}`)
	do("", "PUT "+red+"/vms/regrouped/groups", `{"groups":["db","web"],"untracked":true}`)
	do("", "POST "+red+"/vms", `{"name":"named","host":"host-3","port":"perch-7ogep#pd6"}`)
	do("", "POST "+red+"/vms", `{"name":"parked","host":"host-3","groups":["web"]}`)
	do("", "POST "+red+"/vms/parked/park", "")
	do("", "PUT "+red+"/prefixes/pool", `{"cidr":"100.64.0.0/16","via":["web","parked"],"standby":["named"]}`)
	do("", "PUT "+red+"/prefixes/default", `{"cidr":"::/0","via":["regrouped"]}`)
	do("", "PUT "+red+"/prefixes/deleted", `{"cidr":"192.0.2.0/24","via":["web"]}`)
	do("", "DELETE "+red+"/prefixes/deleted", "")
	do("", "POST /v1/batch", `{"atomic":true,"ops":[{"op":"move","tenant":"red-#","vm":"web","host":"host-2"},{"op":"move","tenant":"red-#","vm":"named","host":"host-2"}]}`)
	do("", "PUT /v1/tokens/libvirt-#", fmt.Sprintf(`{"sha256":%q,"role":"host","node":"host-1"}`, api.HashSecret(fmt.Sprint("libvirt-", round))))
	do("", "PUT /v1/edges/edge-#", `{"id":#,"address":"192.0.2.3#:7403","pod":"pod-#","reflector":"reflector-1"}`)
	do("", "PUT /v1/edges/removed-edge-#", `{"id":1#,"address":"192.0.2.4#:7403","pod":"pod-#","reflector":"reflector-2"}`)
	do("", "DELETE /v1/edges/removed-edge-#", "")
	do("", "PUT /v1/hosts/drained-#", `{"id":1`+fmt.Sprint(round+4)+`,"address":"192.0.2.5#:4790"}`)
	do("", "PUT /v1/hosts/drained-#/pod", `{"pod":"pod-#"}`)
	do("", "POST /v1/hosts/drained-#/drain", "")
	do("", "POST /v1/hosts/drained-#/undrain", "")
	do("", "POST /v1/hosts/drained-#/drain", "")
}

// fillLog has every server take a snapshot. Its writes are refused in the log, so they leave the state small, and they compress well.
func (r *recorder) fillLog() {
	client := r.client()
	defer client.Close()
	long := strings.Repeat("x", 63)
	ops := slices.Repeat([]api.Op{{Verb: api.Move, Tenant: long, VM: long, Host: long}}, 1000)
	for len(must(filepath.Glob(filepath.Join(r.dir, "control-?-data/snapshots/*[0-9]/meta.sha256")))) < 3 {
		if _, err := client.On(0).Batch(r.Context(), ops); err != nil && api.CodeOf(err) != api.CodeOverloaded {
			r.Fatal(err)
		}
	}
}

// awaitServers stands in for a healthy status, which the edges that are only registered rule out.
func (r *recorder) awaitServers() {
	for n := 1; n <= 3; n++ {
		r.eventually("the server answers", func() bool {
			got, _ := r.send(n, exchange{Request: "GET /v1/tenants"})
			return got.Status == http.StatusOK
		})
	}
	r.awaitHosts(3)
}

// recordRelease runs a cluster of the programs in bin, kills it, and archives its directories.
func recordRelease(t *testing.T, bin, archive string) {
	r := recorder{site: newSiteAt(t, bin, recordedNet)}
	r.found("")
	for _, name := range []string{"reflector-1", "reflector-2", "control-2", "control-3", "host-1", "host-2", "host-3"} {
		r.join(name, recordedNodes[name], "")
	}
	r.join("reflector-3", 7, "")
	r.run("perch status --wait 1m")
	r.run("perch member remove reflector-3")
	r.do(http.StatusOK, "", "PUT /v1/tenants/blue", `{"cidr":"10.0.0.0/16"}`)
	r.do(http.StatusOK, "", "PUT /v1/tokens/blue-ci", fmt.Sprintf(`{"sha256":%q,"role":"tenant","tenant":"blue"}`, api.HashSecret(blueSecret)))
	r.writeEverything(1)
	r.fillLog()
	r.stop("control-1") // so that the log has a change of leader
	r.again("control-1")
	r.awaitServers()
	r.writeEverything(2)

	// A reflector saves its checkpoint when a host is added, so this gives it the last one.
	r.awaitServers()
	time.Sleep(time.Second) // for the leader to record that the stops were confirmed
	r.do(http.StatusOK, "", "PUT /v1/hosts/last", `{"id":20,"address":"192.0.2.20:4790"}`)
	time.Sleep(15 * time.Second) // for the leader to record that this host is absent
	for _, path := range []string{"tenants", "tenants/blue/vms", "limits", "tokens", "members", "tenants/blue/addresses/10.0.200.1/history", "tenants/blue/addresses/10.0.200.2/history"} {
		r.do(http.StatusOK, "", "GET /v1/"+path, "")
	}
	for _, round := range []string{"1", "2"} {
		for _, path := range []string{"vms", "groups", "prefixes", "dhcp"} {
			r.do(http.StatusOK, "", "GET /v1/tenants/red-"+round+"/"+path, "")
		}
		r.do(http.StatusOK, "reader-"+round, "GET /v1/tenants/blue", "")
		r.do(http.StatusUnauthorized, "revoked-"+round, "GET /v1/tenants/blue", "")
	}
	r.run("perch backup backup")
	r.eventually("the last checkpoint is saved", func() bool { return r.savedCheckpoint().LastHost == 20 })
	r.stopAll()

	must(0, os.WriteFile(filepath.Join(r.dir, exchangesFile), must(json.MarshalIndent(r.exchanges, "", " ")), 0o600))
	for _, pattern := range []string{"*.log", "*-run", "reflector-3*", ".cache"} {
		for _, path := range must(filepath.Glob(filepath.Join(r.dir, pattern))) {
			must(0, os.RemoveAll(path))
		}
	}
	file := must(os.Create(archive))
	zipped := zip.NewWriter(file)
	must(0, errors.Join(zipped.AddFS(os.DirFS(r.dir)), zipped.Close(), file.Close()))
}
