package relay

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestAHostThatLeavesMakesRoomAtOnce(t *testing.T) {
	s := newStage()
	hosts := crowd(s)
	before, _ := countServed(hosts)
	s.relay.Disconnect(hosts[0].session)
	if after, _ := countServed(hosts); after != before+1 {
		t.Errorf("%d hosts were served before, and %d after", before, after)
	}
}

func TestRoomFollowsWhatWasLatelyConfirmed(t *testing.T) {
	s := newStage()
	hosts := crowd(s)
	s.hosts = nil
	const confirmed = 60
	for _, h := range hosts[:confirmed] {
		s.relay.Receive(h.session, &wire.Progress{Cursor: s.relay.rib.Cursor()}, s.now)
	}
	if served, _ := countServed(hosts[confirmed:]); served < confirmed-1 {
		t.Errorf("%d hosts confirmed at once, and only %d are under way", confirmed, served)
	}
	if s.pass(freightHorizon + 2*beat); s.relay.freight.limit() != leastFreight {
		t.Errorf("with no confirmation since, %d bytes may still be under way", s.relay.freight.limit())
	}
}

// Whatever hosts do, room is neither lost nor left unused, and the line drains.
func TestRoomNeverLeaks(t *testing.T) {
	s, random := newStage(), rand.New(rand.NewPCG(1, 2))
	hosts := crowd(s)
	s.hosts = nil
	r, f := s.relay, &s.relay.freight
	for step := range 20_000 {
		i := random.IntN(len(hosts))
		h := hosts[i]
		switch random.IntN(12) {
		case 0:
			h.session = r.AddHost(4+route.HostID(i), h, s.now)
			r.Receive(h.session, &wire.Open{}, s.now)
		case 1, 2:
			r.Receive(h.session, &wire.Subscribe{On: true}, s.now)
		case 3:
			r.Receive(h.session, &wire.Subscribe{On: random.IntN(2) == 0, Cursor: 1000}, s.now)
		case 4:
			r.Receive(h.session, &wire.Progress{Cursor: r.rib.Cursor()}, s.now)
		case 5:
			s.mark(r.intent() + 1)
		case 6:
			s.pass(3 * time.Millisecond)
		default:
			r.Receive(h.session, &wire.Progress{}, s.now)
		}
		bytes, inLine := 0, map[*hostSession]bool{}
		for _, shipment := range f.underWay {
			bytes += shipment.bytes
		}
		for _, h := range waiting(f) {
			inLine[h] = true
		}
		for h := range r.eachHost {
			if h.inLine != inLine[h] {
				t.Fatalf("step %d: host %d is marked as in line: %v, and is in it: %v", step, h.id, h.inLine, inLine[h])
			}
		}
		if bytes != f.bytes || len(inLine) != len(waiting(f)) || len(waiting(f)) > 0 && f.bytes < f.limit() {
			t.Fatalf("step %d: %d bytes are under way, %d counted, %d allowed; %d hosts in %d places", step, bytes, f.bytes, f.limit(), len(inLine), len(waiting(f)))
		}
	}
	if s.pass(4 * time.Second); f.bytes != 0 || len(waiting(f)) != 0 {
		t.Errorf("with every host gone, %d bytes are under way and %d hosts wait", f.bytes, len(waiting(f)))
	}
}

func TestBacklogsTakeTurnsToo(t *testing.T) {
	s := newStage()
	hosts := crowd(s)
	for i, h := range hosts {
		s.relay.Disconnect(h.session)
		hosts[i] = new(scale)
	}
	for i, h := range hosts {
		h.session = s.relay.AddHost(4+route.HostID(i), h, s.now)
		s.relay.Receive(h.session, &wire.Open{}, s.now)
		s.relay.Receive(h.session, &wire.Subscribe{On: true, Cursor: 1000}, s.now)
	}
	if served, bytes := countServed(hosts); served == 0 || bytes > leastFreight*9/8 {
		t.Errorf("%d bytes left at once, for %d hosts", bytes, served)
	}
}

func TestAHostHasOneShipmentAtATime(t *testing.T) {
	s := newStage()
	h := s.connect(4)
	once := s.relay.freight.bytes
	if h.say(&wire.Subscribe{On: true}); once == 0 || s.relay.freight.bytes != once {
		t.Errorf("%d bytes were under way, and %d once it had asked again", once, s.relay.freight.bytes)
	}
}

// waiting returns the hosts in every line.
func waiting(f *freight) (hosts []*hostSession) {
	for _, l := range f.lines {
		hosts = append(hosts, l.hosts...)
	}
	return hosts
}
