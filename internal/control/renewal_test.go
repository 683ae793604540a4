package control

import (
	"crypto/x509"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/membership"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// Each bubble's clock begins at the same moment, so the second is behind the end of the first.
func TestAServerStartsWithAClockBehindItsCertificatesSigner(t *testing.T) {
	dir := t.TempDir()
	var joined *x509.Certificate
	synctest.Test(t, func(t *testing.T) {
		authority := must(pki.NewAuthority())
		time.Sleep(20 * time.Minute)
		creds := must(authority.Issue(pki.Identity{Role: pki.Control, Name: "control-1", ID: 1}, "127.0.0.1"))
		members := roster.Roster{Version: 1, Controls: roster.Members{{Name: "control-1", ID: 1, Addr: "127.0.0.1:1"}}}
		if err := node.Create(dir, node.Contents{Credentials: creds, Roster: members, ProbeKey: []byte{1}, Authority: authority}); err != nil {
			t.Fatal(err)
		}
		joined = creds.Certificate().Leaf
	})
	synctest.Test(t, func(t *testing.T) {
		self := must(node.Open(dir, pki.Control))
		if err := membership.RenewOwnIfDue(t.Context(), self, slog.New(slog.DiscardHandler)); err != nil || !self.Certificate().Leaf.Equal(joined) {
			t.Errorf("with a clock 20 minutes slow, it does not start with its certificate: %v", err)
		}
	})
}
