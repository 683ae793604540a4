package kernel

import (
	"maps"
	"testing"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
)

// Bug 2020.
func TestApplyNeverTakesTheLockOnDevices(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	wires := h.crowd(2)
	h.followPort(wires[0].Wiring.Port)
	h.kernel.YieldWith(func() func() {
		t.Error("Apply takes the lock")
		return func() {}
	})
	peer := mirror.Peer{Addr: ip("192.0.2.9"), ID: 9}
	must(t, h.Do(func() error {
		refused, err := h.kernel.Apply([]mirror.Step{
			{Op: mirror.AddPeer, Peer: peer},
			{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &mirror.GroupSets{0: {}}},
			wires[0], wires[1],
			{Op: mirror.Regroup, Wiring: wires[0].Wiring},
			{Op: mirror.Unwire, Wiring: wires[0].Wiring},
			{Op: mirror.RemovePeer, Peer: peer},
		})
		if len(refused) != 1 || refused[wires[1].Wiring.Port] == nil {
			t.Errorf("only the port without the program should be refused: %v", refused)
		}
		return err
	}))
}

// At each yield in turn, one VM stops, another starts, and a peer comes or goes.
func TestAPlanMayBeAppliedAtAnyYield(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	wires := h.crowd(2)
	h.apply(wires...)
	running, stopped := wires[0].Wiring, wires[1].Wiring
	peer, spare := mirror.Peer{Addr: ip("192.0.2.8"), ID: 8}, mirror.Peer{Addr: ip("192.0.2.9"), ID: 9}
	swap := func() {
		running, stopped = stopped, running
		peer, spare = spare, peer
		refused, err := h.kernel.Apply([]mirror.Step{
			{Op: mirror.RemovePeer, Peer: spare}, {Op: mirror.AddPeer, Peer: peer}, {Op: mirror.Unwire, Wiring: stopped}, {Op: mirror.Wire, Wiring: running},
		})
		if err != nil {
			t.Error(err, refused)
		}
	}
	must(t, h.Do(func() error { swap(); return nil }))
	isCurrent := func(s *mirror.State) bool {
		return maps.Equal(s.Wirings, map[mirror.Wiring]bool{running: true}) && maps.Equal(s.Peers, map[mirror.Peer]bool{peer: true})
	}
	for name, isRight := range map[string]func() bool{
		"Poll":  func() bool { return !h.poll() },
		"Setup": func() bool { return !h.setup() },
		"Read":  func() bool { return isCurrent(h.read()) },
	} {
		for turn, yields := 1, 1; turn <= yields; turn++ {
			yields = 0
			h.kernel.YieldWith(func() func() {
				if yields++; yields == turn {
					swap()
				}
				return func() {}
			})
			right := isRight()
			h.kernel.YieldWith(yieldToNobody)
			_, revived := h.kernel.wired[stopped.Port]
			h.apply(mirror.Step{Op: mirror.Wire, Wiring: running}) // Setup may have had yet to guard it again
			if !right || revived || !isCurrent(h.read()) {
				t.Fatalf("%s goes wrong after a plan at its yield %d", name, turn)
			}
		}
	}
}
