package control

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

func TestAJoinerGetsACertificateForItsOwnKeyAndRoleAlone(t *testing.T) {
	r := newRig(t, 0)
	_, secret, _ := r.client.CreateToken(t.Context(), "hosts", api.Grant{Role: api.Invited, Joins: "host", TTLSeconds: 60})
	key := must(pki.NewKey())
	csr := must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{"control-1"}}, key))
	forged := append(csr[:len(csr)-1:len(csr)-1], csr[len(csr)-1]^1)
	certificate := func(by *pki.Authority, role pki.Role) string {
		return string(pki.CertificatePEM(must(by.Sign(pki.Identity{Role: role, Name: "host-1", ID: 1}, &key.PublicKey))))
	}
	others := must(r.authority.Issue(pki.Identity{Role: pki.Host, Name: "host-1", ID: 1})).Files()[pki.CertificateFile]
	send := func(request api.JoinRequest) (int, api.Joined) {
		var joined api.Joined
		w := r.curl("POST /v1/join", string(must(json.Marshal(request))), "Authorization: Bearer "+secret)
		json.Unmarshal(w.Body.Bytes(), &joined)
		return w.Code, joined
	}

	for what, request := range map[string]api.JoinRequest{
		"a key that it has not proved":  {Name: "host-3", Address: "127.0.2.3", CSR: forged},
		"another host's certificate":    {Name: "host-1", Address: "127.0.2.1", CSR: csr, Expired: string(others)},
		"another role's certificate":    {Name: "host-1", Address: "127.0.2.1", CSR: csr, Expired: certificate(r.authority, pki.Reflector)},
		"another cluster's certificate": {Name: "host-1", Address: "127.0.2.1", CSR: csr, Expired: certificate(must(pki.NewAuthority()), pki.Host)},
	} {
		if status, _ := send(request); status != http.StatusUnprocessableEntity {
			t.Errorf("%s got %d", what, status)
		}
	}
	_, joined := send(api.JoinRequest{Name: "host-3", Address: "127.0.0.1", CSR: csr})
	cert := must(pki.ParseCertificate([]byte(joined.Certificate)))
	if id := must(pki.IdentityOf(cert)); id != (pki.Identity{Role: pki.Host, Name: "host-3", ID: 3}) || joined.AuthorityKey != "" {
		t.Errorf("it became %+v, with the authority's key %q", id, joined.AuthorityKey)
	}
	if cert.VerifyHostname("127.0.0.1") == nil || cert.VerifyHostname("control-1") == nil {
		t.Error("it can pose as the API")
	}

	must(r.registrar.Renew(t.Context(), cert))
	r.log.failAfter(0, errors.New("no majority"))
	if _, err := r.registrar.Renew(t.Context(), cert); err == nil {
		t.Error("a server that may have missed a removal renewed it")
	}
	r.log.failAfter(0, nil)
	must(r.client.DeleteHost(t.Context(), "host-3"))
	must(r.client.PutHost(t.Context(), "host-3", 4, "127.0.0.1:4790"))
	if _, err := r.registrar.Renew(t.Context(), cert); err == nil {
		t.Error("it was renewed after its removal")
	}
}

func TestAJoinThatLosesToARivalOnAnotherServerSpendsNothing(t *testing.T) {
	t.Parallel()
	if err := loseToARival(t, level.L12); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, knownbug.Bug{ID: "447", Failure: "got 403"}, func() error { return loseToARival(t, level.L11) })
}

func loseToARival(t *testing.T, at level.Level) error {
	r := newRig(t, 0)
	must(r.log.Propose(t.Context(), intent.Command{At: time.Now(), Raise: at}.Encode()))
	secret := r.grant("one", api.Grant{Role: api.Invited, Joins: "reflector", TTLSeconds: 60})
	joinWithANewKey := func() int {
		csr := must(x509.CreateCertificateRequest(rand.Reader, new(x509.CertificateRequest), must(pki.NewKey())))
		request := api.JoinRequest{Name: "reflector-9", Address: "127.0.2.9", CSR: csr}
		return r.curl("POST /v1/join", string(must(json.Marshal(request))), "Authorization: Bearer "+secret).Code
	}
	r.log.rivalWon = true
	if status := joinWithANewKey(); status != http.StatusConflict {
		t.Fatalf("the loser got %d", status)
	}
	r.log.rivalWon = false
	if status := joinWithANewKey(); status != http.StatusOK {
		return fmt.Errorf("another machine with the loser's invitation got %d", status)
	}
	return nil
}
