package relay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/probe"
)

// missedHost has missed the beginning of an epoch. By the intent it runs two VMs, with ports 3 and 4.
const missedHost = 9

func newEpochStage() (*stage, route.Seq) {
	seq, _ := route.Epoch(1).Start()
	vm := func(k route.Key, n route.Seq) []route.VM {
		return []route.VM{{Placement: route.Placement{Key: k, Seq: seq + n, Host: missedHost}, Port: route.Port(2 + n)}}
	}
	return newEpochStageAt(&wire.Image{Seq: seq + 2, Away: vm(key, 1), Home: vm(key+1, 2)}), seq + 2
}

var missedTenant = route.Tenant{ID: key.Tenant(), Seq: 1, CIDR: netip.MustParsePrefix("10.0.0.0/16")}

func newEpochStageAt(image *wire.Image) *stage {
	image.Objects = append(image.Objects, missedTenant.Object()) // or else no PingRequest with an assignment could be read
	s := newStageAt(image)
	s.relay.history.Lineage = route.Lineage{Checkpoint: route.Checkpoint{Seq: image.Seq, Branch: 7}, Branches: route.Branches{{ID: 7}}}
	return s
}

// pongWith answers all pings for a while as that host, with these ports at the addresses from key on. It
// returns whether the host is then headless, and whether the route of its VM away from home is confirmed.
func (s *stage) pongWith(ports ...route.Port) (headless, confirmed bool) {
	pong := wire.Reached{Host: missedHost, Ready: true, Cursor: 20, Holds: route.Checkpoint{Seq: 20}}
	for i, port := range ports {
		pong.Census.Add(key+route.Key(i), port, 0)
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

// A missed is that host itself, as it was at seq 9000 of the lost history. It hears only its helpers.
type missed struct {
	*speaker.Speaker
	table *fib.Table
	wired func(route.Port) bool // nil for a stand-in
	isOld bool                  // it has the last release
}

type noLink struct{ wire.Link }

func (noLink) Queue([]byte) {}

// newMissed gives it these ports at the addresses from key on.
func newMissed(wired func(route.Port) bool, ports ...route.Port) *missed {
	h := &missed{table: fib.New(missedHost, 0), wired: wired}
	h.Speaker = speaker.New(missedHost, h.table, members)
	if wired != nil {
		h.Defer()
	}
	list := &wire.Assign{Through: 9000, Greeting: true, Whole: true}
	for i, port := range ports {
		list.VMs = append(list.VMs, wire.Assignment{Key: key + route.Key(i), Seq: route.Seq(port), Port: port})
	}
	h.Connect(1, noLink{}, 0)
	for _, m := range []wire.Message{list, &wire.Update{To: 9000, Snapshot: true, Objects: route.ObjectsOf([]route.Tenant{missedTenant}, nil)}, &wire.Confirmed{Seq: 9000}} {
		h.Receive(1, m, 0)
	}
	h.Disconnect(1, 0)
	h.RecallHistory(route.Lineage{Checkpoint: route.Checkpoint{Seq: 9000}})
	return h
}

// answer has the helpers ping it for a while. It fails if the host is ever taken for headless while it has a lost VM.
func (h *missed) answer(t *testing.T, s *stage) {
	for range 100 {
		if h.wired != nil {
			h.Applied(h.Checkpoint(), h.wired)
		}
		s.pass(50 * time.Millisecond)
		for _, helper := range s.hosts {
			asked := helper.got
			helper.got = nil
			for _, m := range asked {
				if ping, ok := m.(*wire.PingRequest); ok {
					for _, assign := range ping.Assigns {
						if !h.isOld || wire.FrameLevel(wire.Encode(&assign)) <= level.L11 {
							h.Give(&assign, 1)
						}
					}
					for _, part := range ping.Groups {
						if !h.isOld {
							h.TakeGroups(&part, 1)
						}
					}
					helper.say(&wire.PingResult{ID: ping.ID, Reached: []wire.Reached{h.Pong(&wire.Ping{To: missedHost}).Reached}})
				}
			}
		}
		if s.relay.verdicts.Headless.Has(missedHost) && !h.hasJust(s.relay.rib.PlacedAfter(missedHost, 0)) {
			t.Fatalf("it is headless, and its VMs are not the intent's: %+v", h.Pong(&wire.Ping{To: missedHost}))
		}
	}
}

// hasJust reports whether these VMs, and no others, have ports there and get other hosts' packets.
func (h *missed) hasJust(vms []route.VM) bool {
	var ports, delivered int
	for k, port := range h.table.Ports() {
		if !slices.ContainsFunc(vms, func(vm route.VM) bool { return vm.Key == k && vm.Port == port }) {
			return false
		}
		ports++
	}
	for k := key; k < key+300; k++ {
		if h.table.Receive(k.Tenant(), missedTenant.Addr(k), 1, false).Result == probe.Delivered {
			delivered++
		}
	}
	return ports == len(vms) && delivered == len(vms)
}

func TestAnUnchangedVMOfAHeadlessHostIsReachedInANewEpochThoughAnotherWasLost(t *testing.T) {
	for _, wired := range []func(route.Port) bool{nil, func(route.Port) bool { return true }} {
		for _, ports := range [][]route.Port{{3, 4, 5}, {3, 5}, {3}, {}} {
			s, _ := newEpochStage()
			newMissed(wired, ports...).answer(t, s)
			if !s.relay.verdicts.Headless.Has(missedHost) || len(s.relay.rib.Unannounced(missedHost, route.MaxSeq)) > 0 {
				t.Errorf("with ports %v, the VM that has not changed gets no packets", ports)
			}
		}
	}
}

func TestAHeadlessHostIsBroughtAListOfAnyLengthInANewEpoch(t *testing.T) {
	for _, size := range []route.Seq{0, wire.MostSignedVMs, 200} {
		seq, _ := route.Epoch(1).Start()
		image := &wire.Image{Seq: seq + size}
		for n := range size {
			image.Away = append(image.Away, route.VM{Placement: route.Placement{Key: key + route.Key(n), Seq: seq + n + 1, Host: missedHost}, Port: route.Port(100 + n)})
		}
		s := newEpochStageAt(image)
		newMissed(nil, 3, 4).answer(t, s)
		if owed := len(s.relay.rib.Unannounced(missedHost, route.MaxSeq)); !s.relay.verdicts.Headless.Has(missedHost) || owed > 0 {
			t.Errorf("of %d routes %d are pending, or the host is not headless", size, owed)
		}
	}
}

func TestAHeadlessHostsVMWithNoPortGetsNoRouteInANewEpoch(t *testing.T) {
	s, _ := newEpochStage()
	hasPort := false
	h := newMissed(func(port route.Port) bool { return port != 3 || hasPort }, 3, 4)
	for _, hasPort = range []bool{false, true} {
		h.answer(t, s)
		headless, confirmed := s.relay.verdicts.Headless.Has(missedHost), len(s.relay.rib.Unannounced(missedHost, route.MaxSeq)) == 0
		if !headless || confirmed != hasPort {
			t.Errorf("the VM has a port: %v; its host is headless: %v; its route is confirmed: %v", hasPort, headless, confirmed)
		}
	}
}

// Bug 1571.
func TestAHostOfTheLastReleaseIsBroughtItsGroupedVMsInANewEpoch(t *testing.T) {
	for _, edited := range []route.Seq{8000, 9500} { // before the host's cursor, and after it
		for _, isOld := range []bool{true, false} {
			seq, _ := route.Epoch(1).Start()
			group := route.NewGroup(key.Tenant(), 1, nil).Object()
			group.Seq = edited
			vm := route.VM{Placement: route.Placement{Key: key, Seq: seq + 1, Host: missedHost}, Port: 3, Groups: route.GroupsOf(1, false)}
			s := newEpochStageAt(&wire.Image{Seq: seq + 1, Away: []route.VM{vm}, Objects: []route.Object{group}})
			s.relay.level.Level = level.L12
			h := newMissed(func(route.Port) bool { return true }, 3)
			h.isOld = isOld
			h.answer(t, s)
			if !s.relay.verdicts.Headless.Has(missedHost) || h.table.Groups(key) != vm.Groups {
				t.Errorf("edited at %d, old %v: the host is not headless with the backup's groups", edited, isOld)
			}
			if !isOld && h.table.RulesSeq(key) != edited {
				t.Errorf("a host of this release waits for the rules of seq %d, not %d", h.table.RulesSeq(key), edited)
			}
		}
	}
}

// Bugs 891 and 1572. The host has just the backup's VMs. At level 12 it is brought the backup's groups, and below that it must learn that its own were given up.
func TestAHeadlessHostDoesNotGoOnByTheGroupsOfALostHistory(t *testing.T) {
	for _, cluster := range []level.Level{level.L11, level.L12} {
		seq, _ := route.Epoch(1).Start()
		group := route.NewGroup(key.Tenant(), 1, make([]route.Rule, partsPerPing*wire.GroupsPartBytes)) // which takes several pings
		object := group.Object()
		object.Seq = 8000
		vm := route.VM{Placement: route.Placement{Key: key, Seq: seq + 1, Host: missedHost}, Port: 3}
		s := newEpochStageAt(&wire.Image{Seq: seq + 1, Away: []route.VM{vm}, Objects: []route.Object{object}})
		s.relay.level.Level = cluster
		h := newMissed(func(route.Port) bool { return true }, 3)
		h.answer(t, s)
		isBrought := slices.Contains(slices.Collect(h.table.GroupSets(key.Tenant())), group)
		if isGivenUp := h.table.HasGivenUpGroups(key.Tenant()); isBrought != (cluster == level.L12) || isGivenUp == isBrought {
			t.Errorf("at level %d it has the backup's group: %v; it knows its own to be given up: %v", cluster, isBrought, isGivenUp)
		}
		if parts := s.relay.groupsToBring([]route.HostID{missedHost}); len(parts) > 0 {
			t.Errorf("at level %d it is still sent %d parts", cluster, len(parts))
		}
	}
}
