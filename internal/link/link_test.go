package link

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/roster"
	"github.com/kestrel-mobile/perch/internal/session"
)

type echo struct{ hangUp context.CancelFunc }

func (echo) Echo(said string, reply *string) error { *reply = said; return nil }

func (e echo) Die(bool, *bool) error {
	e.hangUp()
	time.Sleep(time.Second)
	return nil
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func listen(t *testing.T, authority *pki.Authority, name string) (*session.Endpoint, Target) {
	ep := must(session.Listen("127.0.0.1:0", must(authority.Issue(pki.Identity{Role: pki.Control, Name: name, ID: 1}))))
	t.Cleanup(func() { ep.Close() })
	return ep, Target{roster.Member{Name: name, Addr: ep.Addr().String()}, pki.Control, "echo"}
}

func until(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestErrDownMeansNotSent(t *testing.T) {
	authority := must(pki.NewAuthority())
	caller, _ := listen(t, authority, "caller")
	callee, target := listen(t, authority, "callee")
	l := Open(t.Context(), caller, target, nil)
	if _, err := Call[string](t.Context(), l, "Echo", "early"); !errors.Is(err, ErrDown) {
		t.Errorf("before it is served: %v", err)
	}

	serving, hangUp := context.WithCancel(t.Context())
	go Serve(serving, callee, "echo", echo{hangUp})
	until(t, "a call gets through", func() bool { reply, _ := Call[string](t.Context(), l, "Echo", "hello"); return reply == "hello" })
	if _, err := Call[bool](t.Context(), l, "Die", true); err == nil || errors.Is(err, ErrDown) {
		t.Errorf("a call that was carried out, and never answered: %v", err)
	}
	if _, err := Call[string](t.Context(), l, "Echo", "late"); !errors.Is(err, ErrDown) {
		t.Errorf("after the hang-up: %v", err)
	}
}

func TestADetourPassesASilentPath(t *testing.T) {
	authority := must(pki.NewAuthority())
	caller, _ := listen(t, authority, "caller")
	relay, via := listen(t, authority, "relay")
	callee, target := listen(t, authority, "callee")
	go Serve(t.Context(), callee, "echo", echo{})
	go ServeDetours(t.Context(), relay, []Target{target})

	silent := must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	target.Addr = silent.Addr().String()
	l := Open(t.Context(), caller, target, roster.Members{via.Member})
	until(t, "a call gets through", func() bool { reply, _ := Call[string](t.Context(), l, "Echo", "hello"); return reply == "hello" })
	if _, err := Call[string](t.Context(), l.Direct(), "Echo", "hello"); !errors.Is(err, ErrDown) {
		t.Errorf("by the direct path: %v", err)
	}
}
