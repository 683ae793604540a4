package dataplane

import (
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/probe"
)

// ponger answers every ping, and passes on every pong.
type ponger struct {
	fixed
	pongs chan *wire.Pong
}

func (p ponger) TakePing(m wire.Message, _ netip.AddrPort) []wire.Message {
	if ping, ok := m.(*wire.Ping); ok {
		return []wire.Message{&wire.Pong{Token: ping.Token}}
	}
	p.pongs <- m.(*wire.Pong)
	return nil
}

func TestAPingIsAnsweredOnThePacketsPort(t *testing.T) {
	router := ponger{pongs: make(chan *wire.Pong, 1)}
	from, to := start(t, 1, router), start(t, 2, router)
	from.Ping([]speaker.AddressedPing{{Ping: wire.Ping{Token: 7, To: 2}, Addr: addr(to.packets)}})
	select {
	case pong := <-router.pongs:
		if pong.Token != 7 {
			t.Errorf("the pong is %+v", pong)
		}
	case <-time.After(time.Minute):
		t.Error("no pong came")
	}
}

func TestOnlySignedPingsAreAnswered(t *testing.T) {
	signer := probe.NewSigner(key)
	for name, p := range map[string]packet{
		"another key":     pingPackets(level.Highest, probe.NewSigner([]byte("other")), &wire.Ping{Token: 7})[0],
		"another message": pingPackets(level.Highest, signer, &wire.Halt{})[0],
		"no frame":        appendPacket(nil, pingTenant, netip.AddrFrom4(probeSource), signer.Tag(nil)),
	} {
		if reply, ok := takePing(p, netip.AddrPort{}, ponger{}, signer); ok || reply != nil {
			t.Errorf("%s: it is taken", name)
		}
	}
}

func TestDatagramsHoldNothingAboveTheClustersLevel(t *testing.T) {
	signer := probe.NewSigner(key)
	got := pingPackets(level.L10, signer, &wire.ClusterLevel{}, &wire.Open{Cursor: 7, Release: wire.OwnRelease("v2")})
	if want := pingPackets(level.Highest, signer, &wire.Open{Cursor: 7}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}
