package mirror

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestAHeadlessHostIsHeardOnlyForTheVMsThatAreStillItsOwn(t *testing.T) {
	w := newTwin()
	const headless = 2
	atHome, guest := route.KeyOf(1, 2), route.KeyOf(1, 4) // of the blocks of hosts 2 and 3
	heard := func(want bool, k route.Key, when string) {
		t.Helper()
		for _, s := range w.mirror.Plan(0) {
			w.kernel.do(s)
		}
		if w.kernel.takes(headless, 1, tenants[0].Addr(k)) != want {
			t.Errorf("%s, heard is %v", when, !want)
		}
	}
	w.assign(route.KeyOf(1, 1), wire.Run, 1)
	w.set(guest, route.Announced, headless)
	w.table.SetUp(route.HostSet{0xff &^ (1 << headless)})
	w.table.SetHeadless(route.HostSet{1 << headless})
	heard(true, atHome, "at home")
	heard(true, guest, "away from home")

	w.set(atHome, route.Owed, 4)
	heard(true, atHome, "moved, and not yet arrived")
	w.set(atHome, route.Announced, 4)
	heard(false, atHome, "moved")
	w.set(atHome, route.Marker, headless)
	heard(false, atHome, "stopped at home")
	w.set(guest, route.Marker, headless)
	heard(false, guest, "stopped away from home")
	w.set(guest, route.Removed, 0)
	heard(false, guest, "with the address back in its own block")
	w.set(guest, route.Owed, headless)
	heard(false, guest, "started there just before the cut") // Bug 1824: that host may still run the VM that was stopped.
	w.set(guest, route.Announced, headless)
	heard(true, guest, "once its pongs have confirmed that")

	w.table.SetUp(route.HostSet{0xff})
	if heard(true, atHome, "with the host up again"); len(w.kernel.Sources) > 0 {
		t.Errorf("left over: %v", w.kernel.Sources)
	}
}

// Host 2 is down, and is removed. Host 9 gets its address and its block, and has never been up.
func TestAMachineThatJoinedAfreshIsNotHeardBeforeItHasBeenUp(t *testing.T) {
	w := newTwin()
	w.assign(route.KeyOf(1, 1), wire.Run, 1)
	w.table.SetUp(route.HostSet{0xff &^ (1 << 2)})
	for _, h := range []route.Host{{ID: 2}, {ID: 9, Addr: underlay(2), Block: 2}} {
		u := w.update()
		h.Seq = u.To
		u.Objects = append(u.Objects, h.Object())
		w.table.Apply(u)
	}
	heard := func(want bool, when string) {
		t.Helper()
		for _, s := range w.mirror.Plan(0) {
			w.kernel.do(s)
		}
		if w.kernel.takes(9, 1, tenants[0].Addr(route.KeyOf(1, 2))) != want {
			t.Errorf("%s, heard is %v", when, !want)
		}
	}
	restart := func() {
		hosts, state := w.table.Describe(true).Hosts, w.kernel.read()
		for i := range hosts {
			hosts[i].Seq = 1
		}
		w.table = fib.New(self, 0)
		w.table.AssumeStarted(state.Started())
		w.table.Apply(&wire.Update{To: w.next(), Snapshot: true, Objects: route.ObjectsOf(tenants, hosts)})
		w.table.SetUp(route.HostSet{0xff})
		w.assign(route.KeyOf(1, 1), wire.Run, 1)
		w.mirror = New(w.table)
		w.mirror.Adopt(state, 0)
	}
	w.set(route.KeyOf(1, 4), route.Announced, 9) // as a restore can have it
	heard(false, "before its agent has run")
	restart()
	heard(false, "by an agent that has not seen the removal")
	w.table.SetUp(route.HostSet{0xff, 0xff})
	heard(true, "once it is up")
	w.table.SetUp(route.HostSet{0xff})
	heard(true, "when it is down again")
	restart()
	heard(true, "by an agent that has started since")
}
