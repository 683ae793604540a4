package relay

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/knownbug"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// missedHost has missed the beginning of an epoch. By the intent it runs two VMs, with ports 3 and 4.
const missedHost = 9

func newEpochStage() (*stage, route.Seq) {
	seq, _ := route.Epoch(1).Start()
	vm := func(k route.Key, n route.Seq) []route.VM {
		return []route.VM{{Placement: route.Placement{Key: k, Seq: seq + n, Host: missedHost}, Port: route.Port(2 + n)}}
	}
	s := newStageAt(&wire.Image{Seq: seq + 2, Away: vm(key, 1), Home: vm(key+1, 2)})
	s.relay.history.Seq = seq + 2
	return s, seq + 2
}

// pongWith answers all pings for a while as that host, with these ports at the addresses from key on. It
// returns whether the host is then headless, and whether the route of its VM away from home is confirmed.
func (s *stage) pongWith(ports ...route.Port) (headless, confirmed bool) {
	pong := wire.Reached{Host: missedHost, Ready: true, Cursor: 20, Holds: route.Checkpoint{Seq: 20}}
	for i, port := range ports {
		pong.Census.Add(key+route.Key(i), port)
	}
	for range 100 {
		s.pass(50 * time.Millisecond)
		for _, h := range s.hosts {
			asked := h.got
			h.got = nil
			for _, m := range asked {
				if ping, ok := m.(*wire.PingRequest); ok {
					h.say(&wire.PingResult{ID: ping.ID, Reached: []wire.Reached{pong}})
				}
			}
		}
	}
	return s.relay.verdicts.Headless.Has(missedHost), len(s.relay.rib.Unannounced(missedHost, route.MaxSeq)) == 0
}

func TestAHeadlessHostWithTheIntentsVMsKeepsThemInANewEpoch(t *testing.T) {
	s, seq := newEpochStage()
	if headless, confirmed := s.pongWith(3, 4); !headless || !confirmed {
		t.Fatalf("it is headless: %v; its route is confirmed: %v", headless, confirmed)
	}
	s.control.say(&wire.Changes{Changes: []route.Change{{Seq: seq + 1, Key: key + 1, From: missedHost, To: 1, Port: 4, Effect: route.SetException}}})
	s.hosts[0].say(&wire.Announce{Through: seq + 1, Routes: []route.Placement{{Key: key + 1, Seq: seq + 1}}})
	if headless, _ := s.pongWith(3, 4); !headless || s.relay.intent() != seq+1 {
		t.Errorf("with the intent at %d, after one VM has moved away, it is headless: %v", s.relay.intent(), headless)
	}
}

func TestAHostWithAVMOfALostHistoryGetsNoPackets(t *testing.T) {
	for _, ports := range [][]route.Port{{5, 4}, {3, 5}, {4, 3}, {3}, {3, 4, 5}} {
		s, _ := newEpochStage()
		if headless, confirmed := s.pongWith(ports...); headless || confirmed {
			t.Errorf("with ports %v it is headless: %v; its route is confirmed: %v", ports, headless, confirmed)
		}
	}
}

func TestAnUnchangedVMOfAHeadlessHostIsReachedInANewEpochThoughAnotherWasLost(t *testing.T) {
	s, _ := newEpochStage()
	knownbug.Expect(t, knownbug.Bug{ID: "233", Failure: "gets no packets"}, func() error {
		if headless, confirmed := s.pongWith(3, 4, 5); !headless || !confirmed {
			return errors.New("the VM that has not changed gets no packets")
		}
		return nil
	})
}
