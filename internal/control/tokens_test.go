package control

import (
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/auth"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/store"
)

// grant creates a token, and returns its secret.
func (r *rig) grant(name string, g api.Grant) string {
	_, secret, err := r.client.CreateToken(r.Context(), name, g)
	return must(secret, err)
}

// elsewhere creates or revokes a token through another server.
func (r *rig) elsewhere(name string, g *api.Grant) {
	must(r.client.Tenants(r.Context())) // from here on, only a request makes this server catch up
	r.log.mu.Lock()
	defer r.log.mu.Unlock()
	cmd := intent.Command{At: time.Now(), By: r.cfg.FirstToken, Token: &intent.TokenOp{Name: name, Grant: g}}
	r.log.unheard = append(r.log.unheard, cmd.Encode())
}

func (r *rig) expect(status int, line, secret string) {
	r.Helper()
	if w := r.curl(line, "", "Authorization: Bearer "+secret); w.Code != status {
		r.Errorf("%s got %d %s, want %d", line, w.Code, w.Body, status)
	}
}

func TestAStaleServerRefusesNoGoodToken(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	r.elsewhere("fresh", &api.Grant{Role: api.Admin, SHA256: api.HashSecret("fresh")})
	r.log.failAfter(0, store.ErrNoMajority)
	r.expect(503, "GET /v1/status", "fresh")
	r.expect(503, "DELETE /v1/tenants/blue", "fresh")
	r.expect(200, "GET /v1/status", "secret")
	r.expect(401, "GET /v1/status", "")
	r.log.failAfter(0, nil)
	r.expect(200, "GET /v1/status", "fresh")
}

func TestStrangersShareFewBarriers(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	began := time.Now()
	var strangers sync.WaitGroup
	for range 200 {
		strangers.Go(func() {
			for range 5 {
				r.expect(401, "DELETE /v1/tenants/blue", api.NewSecret())
			}
		})
	}
	strangers.Wait()
	r.log.mu.Lock()
	defer r.log.mu.Unlock()
	if most := 2 + int(time.Since(began)/auth.SharedBarrierEvery); r.log.barriers > most {
		t.Errorf("1,000 guesses cost %d barriers, and may cost %d", r.log.barriers, most)
	}
}

func TestAnEmptyServerWithoutAMajorityRecallsItsTokens(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	secret := r.grant("ops", api.Grant{Role: api.Admin})
	must(r.client.RevokeToken(t.Context(), "admin"))
	want := string(r.machine.Keyring().Encode())
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if got, _ := os.ReadFile(filepath.Join(r.cfg.Node.Path, node.TokensFile)); string(got) == want {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("the tokens were not saved")
		}
	}

	again := &rig{TB: t, server: newServer(r.cfg)}
	again.useLog(&memoryLog{machine: again.machine, err: store.ErrNoMajority})
	again.expect(200, "GET /v1/status", secret)
	again.expect(503, "DELETE /v1/tenants/blue", secret)
	again.expect(401, "GET /v1/status", "secret") // although it is still the node directory's first token
}

// Bug 213.
func TestATokensCreationTakesAKey(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	put := func(name string) int {
		return r.curl("PUT /v1/tokens/"+name, `{"role": "reader", "sha256": "`+api.HashSecret(name)+`"}`, "Idempotency-Key: once").Code
	}
	first, other := put("ci"), put("other")
	must(r.client.RevokeToken(t.Context(), "ci"))
	if again := put("ci"); first != http.StatusOK || other != http.StatusUnprocessableEntity || again != first {
		t.Errorf("a creation got %d, another with its key %d, and its repeat after a revocation %d", first, other, again)
	}
	r.expect(http.StatusUnauthorized, "GET /v1/tenants", "ci")
}

// Bug 214. The server has not heard of the revocation, so it is the log that refuses the repeat.
func TestARepeatedBatchWhoseTokenHasEndedCallsNoOpRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	client := r.newClient(r.grant("blue-ci", api.Grant{Role: api.OneTenant, Tenant: "blue"}))
	ops := []api.Op{
		{Verb: api.Start, Tenant: "blue", VM: "web", Host: "host-1", Key: "a"},
		{Verb: api.Start, Tenant: "blue", VM: "db", Host: "host-1", Key: "b"},
	}
	must(client.Batch(t.Context(), ops))
	r.elsewhere("blue-ci", nil)
	if results, err := client.Batch(t.Context(), ops); api.StatusOf(err) != http.StatusUnauthorized {
		t.Errorf("the repeat of two saved ops got %v, with %d results; want 401 for the whole attempt", err, len(results))
	}
}

func TestAnExpiredTokenIsNotCreatedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	const put = "PUT /v1/tokens/brief"
	body := `{"role": "reader", "ttl_seconds": 1, "sha256": "` + api.HashSecret("brief") + `"}`
	first := r.curl(put, body, "Idempotency-Key: first")
	time.Sleep(1100 * time.Millisecond)
	if again := r.curl(put, body, "Idempotency-Key: first"); first.Code != 200 || again.Body.String() != first.Body.String() {
		t.Errorf("it got %s, and its repeat %s", first.Body, again.Body)
	}
	if none, other := r.curl(put, body).Code, r.curl(put, body, "Idempotency-Key: other").Code; none != 409 || other != 409 {
		t.Errorf("once it had expired, got %d with no key and %d with another", none, other)
	}
}
