package libvirt

import (
	"errors"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// restartBehindACut leaves a host with a claim that it cannot make yet.
func (h *testHost) restartBehindACut() {
	h.cut = true
	h.destroy()
	h.start()
	h.pass(5)
}

// cuts are the ways in which a domain can be behind a cut.
var cuts = map[string]func(*testHost){
	"it has run all along": func(h *testHost) { h.cut = true },
	"it has restarted":     (*testHost).restartBehindACut,
}

// Bug 1504.
func TestAHostThatIsBehindTheBackupTakesNoVM(t *testing.T) {
	for name, cutOff := range cuts {
		t.Run(name, func(t *testing.T) {
			w, one, two, _ := newWorld(t)
			cutOff(one)
			two.start()
			w.pass(3)
			w.do(api.Op{Verb: api.Park, VM: "a"})
			w.backUp()()
			one.cut = false
			w.settlesOn("parked", "host-2")
		})
	}
}

// Bug 1504.
func TestAStopThatIsInTheBackupIsNotUndone(t *testing.T) {
	for name, cutOff := range cuts {
		t.Run(name, func(t *testing.T) {
			w, one, _, _ := newWorld(t)
			cutOff(one)
			w.do(api.Op{Verb: api.Stop, VM: "a"})
			w.backUp()()
			w.backUp()()
			one.cut = false
			w.settlesOn("missing", "host-1")
		})
	}
}

func TestAStopThatIsInABackupOfLevel11IsNotUndone(t *testing.T) {
	w, one, _, _ := newWorldAt(t, level.L11)
	one.cut = true
	w.do(api.Op{Verb: api.Stop, VM: "a"})
	w.backUp()()
	one.cut = false
	w.pass(3)
	knownbug.Expect(t, knownbug.Bug{ID: "1504", Failure: "host-1 host-1"}, func() error {
		if got := w.places(); got != "missing host-1" {
			return errors.New("the VMs are on " + got)
		}
		return nil
	})
}

func TestADomainGetsBackAVMThatTheBackupHasAsParked(t *testing.T) {
	w, _, _, _ := newWorld(t)
	w.do(api.Op{Verb: api.Park, VM: "a"})
	restore := w.backUp()
	w.do(api.Op{Verb: api.Move, VM: "a", Host: "host-1"})
	w.pass(3)
	restore()
	w.settlesOn("host-1")
}

// Bug 1505.
func TestAHeldUpArrivalUndoesNoStop(t *testing.T) {
	w, one, _, _ := newWorld(t)
	w.do(api.Op{Verb: api.PutGroup, Name: "closed"})
	w.do(api.Op{Verb: api.SetGroups, VM: "a", Groups: api.ListOf("closed")})
	w.pass(3)
	one.restartBehindACut()
	w.do(api.Op{Verb: api.Stop, VM: "a"})
	one.cut = false
	w.settlesOn("missing", "host-1")

	one.destroy()
	one.start()
	w.settlesOn("host-1")
	if vm, _ := w.state.VM("blue", "a"); vm.Groups != api.ListOf("closed") {
		t.Errorf("the VM has come back in the groups %q", vm.Groups)
	}
}

// Bug 1505.
func TestAStoppedVMComesBackInTheGroupsOfItsStop(t *testing.T) {
	w, one, _, _ := newWorld(t)
	w.do(api.Op{Verb: api.PutGroup, Name: "closed"})
	w.do(api.Op{Verb: api.PutGroup, Name: "debug"})
	w.do(api.Op{Verb: api.SetGroups, VM: "a", Groups: api.ListOf("debug")})
	one.destroy()
	w.settlesOn("parked")
	w.do(api.Op{Verb: api.SetGroups, VM: "a", Groups: api.ListOf("closed")})
	w.do(api.Op{Verb: api.Stop, VM: "a"})
	one.start()
	w.settlesOn("host-1")
	if vm, _ := w.state.VM("blue", "a"); vm.Groups != api.ListOf("closed") {
		t.Errorf("the VM has come back in the groups %q", vm.Groups)
	}
}

// Bug 1702. A group can also give rights, by other groups' rules that name it.
func TestAVMThatWasStoppedInNoGroupComesBackInNone(t *testing.T) {
	w, one, _, _ := newWorld(t)
	w.do(api.Op{Verb: api.PutGroup, Name: "admin"})
	w.vms[0].Groups = api.ListOf("admin")
	one.destroy()
	w.settlesOn("parked")
	w.do(api.Op{Verb: api.Stop, VM: "a"})
	one.start()
	w.settlesOn("host-1")
	if vm, _ := w.state.VM("blue", "a"); !vm.Groups.IsZero() {
		t.Errorf("the VM has come back in the groups %q", vm.Groups)
	}
}

// Bug 1506.
func TestAHeldUpArrivalGivesWayAfterTheHistoryHasPassed(t *testing.T) {
	w, one, two, _ := newWorld(t)
	one.restartBehindACut()
	two.start()
	w.pass(3)
	w.do(api.Op{Verb: api.Park, VM: "a"})
	w.do(api.Op{Verb: api.Start, VM: "busy", Host: "host-3"})
	for range route.HistoryFor(len(w.hosts)) {
		w.do(api.Op{Verb: api.Move, VM: "busy", Host: "host-3"})
	}
	one.cut = false
	w.settlesOn("parked", "host-2")
}

// Bug 1507.
func TestAHeldUpStartUndoesNoSecondPark(t *testing.T) {
	w, one, _, _ := newWorld(t)
	one.destroy()
	w.settlesOn("parked")
	one.cut = true
	one.start()
	w.pass(5)
	w.do(api.Op{Verb: api.Park, VM: "a"})
	one.cut = false
	w.settlesOn("parked", "host-1")
}
