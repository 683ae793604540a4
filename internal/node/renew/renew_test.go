package renew

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/transport/session"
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

func TestACertificateThatCannotBeSavedIsReportedAndSavedLater(t *testing.T) {
	authority := must(pki.NewAuthority())
	authority.Life = time.Hour
	path := filepath.Join(t.TempDir(), "node")
	creds := must(authority.Issue(pki.Identity{Role: pki.Host, Name: "host-1", ID: 1}))
	if err := node.Create(path, node.Contents{Credentials: creds, Roster: roster.Roster{Version: 1, Controls: roster.Members{{Name: "c", ID: 1, Addr: "c:1"}}}, ProbeKey: []byte{1}, Address: "127.0.0.1:4790"}); err != nil {
		t.Fatal(err)
	}
	dir := must(node.Open(path, pki.Host))
	saved, quiet := dir.Expires(), slog.New(slog.DiscardHandler)
	sign := func(_ context.Context, old *x509.Certificate) (*x509.Certificate, error) { return authority.Renew(old) }

	// Root may write anywhere, but not in a directory that has gone.
	if err := os.Rename(path, path+".away"); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		authority.Life += time.Hour
		if err := Now(t.Context(), dir, sign, quiet); err != nil || !dir.Credentials.Expires().After(saved) {
			t.Fatalf("the new certificate is not in use: %v", err)
		}
		if got := dir.Expires(); !got.Equal(saved) {
			t.Fatalf("the node says that its certificate ends at %v, and the one that a restart would find ends at %v", got, saved)
		}
	}

	if err := os.Rename(path+".away", path); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		Keep(ctx, dir, sign, quiet)
	})
	if onDisk := must(node.Open(path, pki.Host)).Expires(); !onDisk.After(saved) || !onDisk.Equal(dir.Expires()) {
		t.Errorf("an hour after it could be saved, the certificate on disk ends at %v, and the node says %v", onDisk, dir.Expires())
	}
}

func TestAReflectorsKeyHoldsFewConnections(t *testing.T) {
	authority := must(pki.NewAuthority())
	endpoint := must(session.Listen("127.0.0.1:0", must(authority.Issue(pki.Identity{Role: pki.Control, Name: "control-1", ID: 1}))))
	defer endpoint.Close()
	asked := make(chan struct{})
	go serve(t.Context(), endpoint.Listener(Protocol, pki.Reflector), func(context.Context, *x509.Certificate) (*x509.Certificate, error) {
		asked <- struct{}{}
		<-t.Context().Done()
		return nil, errors.New("too late")
	})
	to := roster.Member{Name: "control-1", Addr: endpoint.Addr().String()}
	// served asks, and reports whether the question was taken or hung up on.
	served := func(creds *pki.Credentials) bool {
		conn := must(session.Dialer{Credentials: creds}.Dial(t.Context(), to, pki.Control, Protocol))
		t.Cleanup(func() { conn.Close() })
		_ = write(conn, creds.Certificate().Leaf.Raw)
		ended := make(chan struct{})
		go func() { _, _ = read(conn); close(ended) }()
		select {
		case <-asked:
			return true
		case <-ended:
			return false
		}
	}
	thief := must(authority.Issue(pki.Identity{Role: pki.Reflector, Name: "reflector-1", ID: 1}))
	for n := range mostForAReflector + 1 {
		if got := served(thief); got != (n < mostForAReflector) {
			t.Fatalf("with %d questions open, another is taken: %v", n, got)
		}
	}
	if !served(must(authority.Issue(pki.Identity{Role: pki.Reflector, Name: "reflector-2", ID: 2}))) {
		t.Error("another reflector is turned away")
	}
}
