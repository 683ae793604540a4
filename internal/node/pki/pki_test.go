package pki

import (
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestOnlyANewerCertificateForTheSameNodeAndKeyIsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		made, stranger := must(NewAuthority()), must(NewAuthority())
		authority, self := must(ParseAuthority(made.PEM(), made.KeyPEM())), Identity{Control, "control-1", 1}
		creds := must(made.Issue(self, "192.0.2.1", "perch.example"))
		first, key := creds.Certificate().Leaf, &creds.key.PublicKey
		if due := time.Until(creds.RenewAt()); due != DefaultLife/3 {
			t.Errorf("the renewal is due in %v", due)
		}
		time.Sleep(DefaultLife / 3)

		renewed := must(authority.Renew(first))
		if err := creds.Replace(renewed); err != nil || renewed.VerifyHostname("192.0.2.1") != nil || renewed.VerifyHostname("perch.example") != nil {
			t.Fatalf("%v; it is for %v and %v", err, renewed.IPAddresses, renewed.DNSNames)
		}
		for what, cert := range map[string]*x509.Certificate{
			"an older one":      first,
			"the same":          renewed,
			"another key's":     must(authority.Issue(self)).Certificate().Leaf,
			"another name's":    must(authority.Sign(Identity{Control, "control-2", 1}, key)),
			"another cluster's": must(stranger.Sign(self, key)),
		} {
			if creds.Replace(cert) == nil {
				t.Errorf("it took %s", what)
			}
		}
		if _, err := stranger.Renew(first); err == nil {
			t.Error("another cluster renewed it")
		}

		time.Sleep(DefaultLife + time.Second)
		if _, err := creds.Verify([]*x509.Certificate{renewed}); err == nil || creds.Expired() == nil {
			t.Error("it did not expire")
		}
	})
}

func TestACertificateFromTheFutureIsReplacedAtOnce(t *testing.T) {
	authority := must(NewAuthority())
	var creds *Credentials
	synctest.Test(t, func(*testing.T) {
		time.Sleep(200 * 365 * 24 * time.Hour)
		creds = must(authority.Issue(Identity{Control, "control-1", 1}))
	})
	if creds.RenewAt().After(time.Now()) {
		t.Errorf("the renewal is due at %v", creds.RenewAt())
	}
	if err := creds.Replace(must(authority.Renew(creds.Certificate().Leaf))); err != nil {
		t.Error(err)
	}
}
