package renew

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/roster"
	"github.com/kestrel-mobile/perch/internal/session"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestOneHonestReflectorIsEnough(t *testing.T) {
	authority, self := must(pki.NewAuthority()), pki.Identity{Role: pki.Host, Name: "host-1", ID: 1}
	impostor := must(authority.Issue(self)).Certificate().Leaf
	members := roster.Roster{Version: 1}
	for i, sign := range []Signer{
		func(_ context.Context, old *x509.Certificate) (*x509.Certificate, error) { return old, nil },
		func(context.Context, *x509.Certificate) (*x509.Certificate, error) { return impostor, nil },
		func(context.Context, *x509.Certificate) (*x509.Certificate, error) { return nil, errors.New("no") },
		func(_ context.Context, old *x509.Certificate) (*x509.Certificate, error) { return authority.Renew(old) },
	} {
		id := pki.Identity{Role: pki.Reflector, Name: fmt.Sprint("reflector-", i+1), ID: uint32(i + 1)}
		endpoint := must(session.Listen("127.0.0.1:0", must(authority.Issue(id))))
		defer endpoint.Close()
		go Serve(t.Context(), endpoint, pki.Host, sign)
		members.Reflectors = append(members.Reflectors, roster.Member{Name: id.Name, ID: id.ID, Addr: endpoint.Addr().String()})
	}
	path := t.TempDir()
	if err := node.Create(path, node.Contents{Credentials: must(authority.Issue(self)), Roster: members, ProbeKey: []byte{1}, Address: "127.0.0.1:4790"}); err != nil {
		t.Fatal(err)
	}
	dir := must(node.Open(path, pki.Host))
	first, upstream := dir.Certificate().Leaf, Upstream(dir, session.Dialer{Credentials: dir.Credentials})

	for deadline := time.Now().Add(10 * time.Second); Now(t.Context(), dir, upstream, slog.New(slog.DiscardHandler)) != nil; {
		if time.Now().After(deadline) {
			t.Fatal("it was never renewed")
		}
	}
	if saved := must(node.Open(path, pki.Host)).Certificate().Leaf; saved.Equal(first) || !saved.Equal(dir.Certificate().Leaf) {
		t.Error("the new certificate is not both in use and on disk")
	}
}
