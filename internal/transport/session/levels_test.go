package session

import (
	"reflect"
	"testing"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// previousHostProtocol makes an end that knows only that name, as the previous release does.
var previousHostProtocol = wire.Versions(wire.HostProtocol)[0]

func pairSpeaking(t *testing.T, dialled, served string) (host, reflector *Conn) {
	e := must(Listen("127.0.0.1:0", must(authority.Issue(pki.Identity{Role: pki.Reflector, Name: "reflector-1", ID: 1}))))
	t.Cleanup(func() { e.Close() })
	listener := e.Listener(served, pki.Host)
	member := roster.Member{Name: "reflector-1", Addr: e.Addr().String()}
	host = NewConn(must(dialer(authority, pki.Host).Dial(t.Context(), member, pki.Reflector, dialled)))
	reflector = NewConn(must(listener.Accept()))
	t.Cleanup(host.Close)
	t.Cleanup(reflector.Close)
	return host, reflector
}

func TestASessionIsAtTheLevelThatBothEndsKnow(t *testing.T) {
	for _, c := range []struct {
		dialled, served string
		level           level.Level
	}{
		{wire.HostProtocol, wire.HostProtocol, level.Highest},
		{previousHostProtocol, wire.HostProtocol, level.L11},
		{wire.HostProtocol, previousHostProtocol, level.L11},
	} {
		if host, reflector := pairSpeaking(t, c.dialled, c.served); host.Level() != c.level || reflector.Level() != c.level {
			t.Errorf("%s to %s is at levels %d and %d, want %d", c.dialled, c.served, host.Level(), reflector.Level(), c.level)
		}
	}
}

func TestASessionCarriesOnlyWhatBothEndsKnow(t *testing.T) {
	sent := []wire.Message{&wire.ClusterLevel{Level: level.L11}, &wire.Open{Cursor: 7, Release: wire.OwnRelease("v2")}}
	for at, wanted := range map[level.Level][]wire.Message{level.Highest: sent, level.L11: sent, level.L10: {&wire.Open{Cursor: 7}}} {
		from, to := pair(t)
		from.level = at
		for _, m := range sent {
			from.Send(m)
		}
		for _, want := range wanted {
			if got := must(to.Receive()); !reflect.DeepEqual(got, want) {
				t.Errorf("at level %d: got %+v, want %+v", at, got, want)
			}
		}
	}
}

func TestOldSessionsShareADowngradedFrame(t *testing.T) {
	var outbox Outbox
	frame := wire.Encode(&wire.Open{Release: wire.OwnRelease("v2")})
	_, first := pair(t)
	_, second := pair(t)
	first.level = level.L10
	second.level = level.L10
	_, current := pair(t)
	for _, conn := range []*Conn{first, current, second} {
		outbox.Link(conn).Queue(frame)
	}
	if &first.queue[0][0] != &second.queue[0][0] || &current.queue[0][0] != &frame[0] {
		t.Error("a frame was encoded again for one session")
	}
}
