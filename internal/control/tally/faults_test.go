package tally

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func (f fleet) finds(h route.HostID, check wire.SelfCheck) {
	f.Report("a", &wire.Report{Ports: []wire.HostPorts{{Host: h, Ports: wire.Ports{Check: check}}}})
}

func settledFleet(t *testing.T) fleet {
	f := newFleet(t)
	f.Judge("a", complete(1, 2))
	f.settles("a", 1, 9)
	f.settles("a", 2, 9)
	return f
}

func TestUnansweredPingsCountOnlyIfThePeerShouldAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		peer func(fleet)
		want wire.Fault
	}{
		"is sound":           {func(f fleet) { f.finds(2, wire.SelfCheck{}) }, wire.Unanswered},
		"is unanswered too":  {func(f fleet) { f.finds(2, wire.SelfCheck{Fault: wire.Unanswered}) }, wire.Unanswered},
		"blocks its tunnel":  {func(f fleet) { f.finds(2, wire.SelfCheck{Fault: wire.InputBlocked}) }, wire.NoFault},
		"is only a stand-in": {func(fleet) {}, wire.NoFault},
		"has fallen silent": {func(f fleet) {
			f.finds(2, wire.SelfCheck{})
			f.host("a", wire.HostReport{Host: 2, Silent: true})
		}, wire.NoFault},
	} {
		f := settledFleet(t)
		f.finds(1, wire.SelfCheck{Fault: wire.Unanswered, Pinged: []route.HostID{2}})
		c.peer(f)
		if got := f.Checks()[1].Fault; got != c.want {
			t.Errorf("if the peer %s, the fault is %q", name, got)
		}
	}
}

func TestAVMHasNotArrivedInABlackHole(t *testing.T) {
	f, vm := settledFleet(t), []route.Seq{7}
	for _, c := range []struct {
		check   wire.SelfCheck
		arrived bool
	}{
		{wire.SelfCheck{Fault: wire.InputBlocked}, false},
		{wire.SelfCheck{NoCarrier: vm}, true},
		{wire.SelfCheck{NoCarrier: vm, LostCarrier: vm}, false},
		{wire.SelfCheck{}, true},
	} {
		f.finds(1, c.check)
		if f.Arrived(1, 7) != c.arrived {
			t.Errorf("with %+v, Arrived is not %v", c.check, c.arrived)
		}
	}
}
