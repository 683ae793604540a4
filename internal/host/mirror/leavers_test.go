package mirror

import (
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A host must not confirm a stop while the VM can send. TestACrowdOfPortsIsUnwiredInAMoment, of package kernel, bounds how long that takes.
func TestACrowdOfPortsIsUnwiredInOnePlan(t *testing.T) {
	const crowd, others = 2000, 30
	w, _ := largeFleet(0)
	m := New(w.table)
	for port := route.Port(others); port < others+crowd; port++ {
		m.SetPort(port+1, true)
		w.assign(route.KeyOf(1, uint32(port)), wire.Run, port+1)
	}
	for more := true; more; more = m.Unfinished() {
		m.Plan(0)
	}
	if len(m.Wired()) != crowd {
		t.Fatalf("%d ports are wired", len(m.Wired()))
	}
	for port := route.Port(others); port < others+crowd; port++ {
		w.assign(route.KeyOf(1, uint32(port)), wire.Stop, 0)
	}
	if n := len(slices.DeleteFunc(m.Plan(0), func(s Step) bool { return s.Op != Unwire })); n != crowd {
		t.Errorf("one plan unwires %d ports", n)
	}
}
