package relay

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A scale is a host that only weighs what it is sent.
type scale struct {
	sink
	session Session
	bytes   int
}

func (s *scale) Queue(frame []byte) { s.bytes += len(frame) }
func (s *scale) served() bool       { return s.bytes > 100<<10 }

// crowd has many hosts ask at once for a snapshot of some 300 kB.
func crowd(s *stage) (hosts []*scale) {
	for seq := range route.Seq(50_000) {
		s.mark(11 + seq)
	}
	for id := range route.HostID(200) {
		h := new(scale)
		h.session = s.relay.AddHost(4+id, h, s.now)
		s.relay.Receive(h.session, &wire.Open{}, s.now)
		s.relay.Receive(h.session, &wire.Subscribe{On: true}, s.now)
		hosts = append(hosts, h)
	}
	return hosts
}

func countServed(hosts []*scale) (served, bytes int) {
	for _, h := range hosts {
		if h.served() {
			served, bytes = served+1, bytes+h.bytes
		}
	}
	return served, bytes
}

func TestSnapshotsLeaveInTurnAsHostsConfirm(t *testing.T) {
	s := newStage()
	hosts := crowd(s)
	for i, h := range hosts {
		if _, bytes := countServed(hosts[i:]); !h.served() || bytes > max(leastFreight, i*h.bytes)+2*h.bytes {
			t.Fatalf("after %d confirmations, the next host is served: %v, and %d bytes are under way", i, h.served(), bytes)
		}
		s.relay.Receive(h.session, &wire.Progress{Cursor: s.relay.rib.Cursor()}, s.now)
	}
}

func TestHostsThatNeverConfirmOnlyDelayTheLine(t *testing.T) {
	s := newStage()
	hosts := crowd(s)
	_, before := countServed(hosts)
	for _, h := range s.hosts { // which would share the room with the crowd
		s.relay.Disconnect(h.session)
	}
	s.hosts = nil
	s.pass(freightLife + 200*time.Millisecond)
	if _, after := countServed(hosts); after-before < leastFreight || after-before > leastFreight*9/8 {
		t.Errorf("%d bytes left at once, and %d in all once those hosts had had their time", before, after)
	}
}
