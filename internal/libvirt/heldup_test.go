package libvirt

import (
	"errors"
	"fmt"
	"testing"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node"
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

// override halts the cluster, as servers do that have started from disks which lack its last change, and then begins a new epoch.
func (w *world) override() {
	disk := w.copyOfState()
	w.do(api.Op{Verb: api.Start, VM: "lost", Host: "host-3"})
	lost := w.state.Lineage().Checkpoint
	w.tellAgents()
	w.state = disk
	w.state.Apply(intent.Command{At: w.time(), Branch: &intent.NewBranch{ID: uint64(w.now)}})
	w.state.Apply(intent.Command{At: w.time(), Claim: &lost})
	if w.state.Halted() == nil {
		w.Fatal("the cluster has not halted")
	}
	w.state.BeginEpoch(w.state.Epoch() + 1)
	for _, h := range w.hosts {
		h.woken = true
	}
}

// behindEachNewEpoch runs a test for each way in which the first host can be cut off while an epoch ends.
func behindEachNewEpoch(t *testing.T, test func(w *world, newEpoch func())) {
	restore := func(w *world) { w.backUp()() }
	for how, c := range map[string]struct {
		level    level.Level
		newEpoch func(*world)
	}{"a restore": {level.Highest, restore}, "a restore at level 11": {level.L11, restore}, "an override": {level.Highest, (*world).override}} {
		for name, cutOff := range cuts {
			t.Run(how+", and "+name, func(t *testing.T) {
				w, one, _, _ := newWorldAt(t, c.level)
				cutOff(one)
				test(w, func() { c.newEpoch(w) })
			})
		}
	}
}

// Bug 1504.
func TestAHostThatIsBehindTheBackupTakesNoVM(t *testing.T) {
	behindEachNewEpoch(t, func(w *world, newEpoch func()) {
		w.hosts[1].start()
		w.pass(3)
		w.do(api.Op{Verb: api.Park, VM: "a"})
		newEpoch()
		w.hosts[0].cut = false
		w.settlesOn("parked", "host-2")
	})
}

// Bug 1504.
func TestAStopThatIsInTheBackupIsNotUndone(t *testing.T) {
	behindEachNewEpoch(t, func(w *world, newEpoch func()) {
		w.do(api.Op{Verb: api.Stop, VM: "a"})
		newEpoch()
		newEpoch()
		w.hosts[0].cut = false
		w.settlesOn("missing", "host-1")
	})
}

// Bug 1662.
func TestATransientDomainThatEndedAfterTheBackupIsParkedAgain(t *testing.T) {
	for _, l := range []level.Level{level.L11, level.Highest} {
		for putBack, want := range map[string]string{"never": "parked", "before the backup": "host-1", "after the restore": "host-1"} {
			t.Run(fmt.Sprintf("level %d, put back %s", l, putBack), func(t *testing.T) {
				w, one, _, _ := newWorldAt(t, l)
				restore := w.backUp()
				one.destroy()
				one.exists = false
				w.settlesOn("parked")
				if putBack == "before the backup" {
					w.do(api.Op{Verb: api.Move, VM: "a", Host: "host-1"})
					restore = w.backUp()
				}
				restore()
				if putBack == "after the restore" {
					w.do(api.Op{Verb: api.Move, VM: "a", Host: "host-1"})
				}
				one.startService()
				w.settlesOn(want, "parked")
			})
		}
	}
}

// Bug 1504.
func TestAStopBeforeAnOverrideAtLevel11IsNotUndone(t *testing.T) {
	for name, cutOff := range cuts {
		t.Run(name, func(t *testing.T) {
			w, one, _, _ := newWorldAt(t, level.L11)
			cutOff(one)
			w.do(api.Op{Verb: api.Stop, VM: "a"})
			w.do(api.Op{Verb: api.Park, VM: "b"})
			w.override()
			one.cut = false
			w.settlesOn("missing", "parked")
		})
	}
}

func TestAServerThatStartsFromASnapshotKnowsWhatAnOverrideAtLevel11Kept(t *testing.T) {
	w, one, _, _ := newWorldAt(t, level.L11)
	one.cut = true
	w.do(api.Op{Verb: api.Stop, VM: "a"})
	w.override()
	w.state = w.copyOfState()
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
	w.outliveHistory()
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

// Bug 1821. The domain's ticket is from before the restore.
func TestAVMThatIsStoppedAfterARestoreComesBackInTheGroupsOfItsStop(t *testing.T) {
	for name, before := range map[string]func(*testHost){"its domain was off": (*testHost).destroy, "its domain ran": (*testHost).stopService} {
		t.Run(name, func(t *testing.T) {
			w, one, _, _ := newWorld(t)
			before(one)
			w.pass(3)
			one.stopService()
			w.backUp()()
			w.do(api.Op{Verb: api.PutGroup, Name: "closed"})
			w.do(api.Op{Verb: api.SetGroups, VM: "a", Groups: api.ListOf("closed")})
			w.do(api.Op{Verb: api.Stop, VM: "a"})
			one.destroy()
			w.pass(3)
			one.start()
			one.startService()
			w.settlesOn("host-1")
			if vm, _ := w.state.VM("blue", "a"); vm.Groups != api.ListOf("closed") {
				t.Errorf("the VM has come back in the groups %q", vm.Groups)
			}
		})
	}
}

// Bug 1822. The service ends again before it has looked at the domain.
func TestTheServiceHasNotWatchedADomainThatItHasYetToLookAt(t *testing.T) {
	w, one, two, _ := newWorld(t)
	one.destroy()
	w.pass(3)
	two.stopService()
	two.start()
	w.pass(5)
	w.do(api.Op{Verb: api.Park, VM: "a"})
	w.pass(5)
	if err := (node.Attachments{}).Save(two.dir); err != nil { // as the agent was away too
		t.Fatal(err)
	}
	two.startService()
	d := domains{service: &service{machine: two.follower.machine}, followers: map[virt.UUID]*running{testDomain.UUID: {follower: two.follower}}}
	d.noteWatched()
	two.startService()
	w.settlesOn("parked", "host-2")
}

// Bug 1829. The domain starts on two hosts in turn, and the first host's service returns first.
func TestHeldUpArrivalsKeepTheirOrder(t *testing.T) {
	w, one, two, _ := newWorld(t)
	one.destroy()
	w.settlesOn("parked")
	w.vms = w.vms[:1]
	for _, h := range []*testHost{one, two} {
		h.stopService()
		h.start()
		w.pass(4)
	}
	w.do(api.Op{Verb: api.Move, VM: "a", Host: "host-1"})
	for _, h := range []*testHost{one, two} {
		w.pass(3)
		h.startService()
	}
	w.settlesOn("host-1")
}

// Bug 1830.
func TestAnAbortedMigrationUndoesNoParkOrStop(t *testing.T) {
	w, one, _, _ := newWorld(t)
	one.become(virt.DomainPaused, int32(virt.DomainPausedMigration), virt.DomainEventSuspended, int32(virt.DomainEventSuspendedMigrated))
	w.pass(2)
	w.do(api.Op{Verb: api.Park, VM: "a"})
	w.do(api.Op{Verb: api.Stop, VM: "b"})
	w.pass(2)
	one.resume()
	w.settlesOn("parked", "missing")
}

// Bug 2062.
func TestAnAbortedMigrationUndoesNoMove(t *testing.T) {
	w, one, _, _ := newWorld(t)
	one.become(virt.DomainPaused, int32(virt.DomainPausedMigration), virt.DomainEventSuspended, int32(virt.DomainEventSuspendedMigrated))
	w.pass(2)
	w.do(api.Op{Verb: api.Move, VM: "a", Host: "host-3"})
	w.pass(2)
	one.resume()
	w.settlesOn("host-3", "host-1")
}

// outliveHistory makes so many changes that the history has no earlier one.
func (w *world) outliveHistory() {
	w.do(api.Op{Verb: api.Start, VM: "busy", Host: "host-3"})
	for range route.HistoryFor(len(w.hosts)) {
		w.do(api.Op{Verb: api.Move, VM: "busy", Host: "host-3"})
	}
}

// Bug 1834.
func TestOnlyALaterArrivalStartsAVMWhoseStopHasLeftTheHistory(t *testing.T) {
	w, one, _, _ := newWorld(t)
	one.restartBehindACut()
	w.do(api.Op{Verb: api.Stop, VM: "a"})
	w.outliveHistory()
	one.cut = false
	w.settlesOn("missing", "host-1")

	one.destroy()
	one.start()
	knownbug.Expect(t, knownbug.Bug{ID: "1834", Failure: "missing"}, func() error {
		if w.pass(3); w.places() != "host-1 host-1" {
			return errors.New("the VMs are on " + w.places())
		}
		w.settlesOn("host-1")
		return nil
	})
}

// Bug 1835. The follower of the earlier domain is the quicker, and parks the backup's VM.
func TestALostVMComesBackThoughItsHostHasJustParkedItsNamesake(t *testing.T) {
	w, one, _, _ := newWorld(t)
	restore := w.backUp()
	one.destroy()
	w.settlesOn("parked")
	w.do(api.Op{Verb: api.Stop, VM: "a"})
	w.deploy("a")
	one.start()
	w.settlesOn("host-1")
	restore()
	if _, err := one.atomic(t.Context(), []api.Op{{Verb: api.Park, Tenant: "blue", VM: "a"}}, []Interface{{}}, 0); err != nil {
		t.Fatal(err)
	}
	w.settlesOn("host-1")
}

// Bugs 1822 and 2069.
func TestADomainWithFlawedMetadataCountsAsWatched(t *testing.T) {
	w, one, _, _ := newWorld(t)
	one.stopService()
	w.vms[0].Tenant = ""
	one.startService()
	one.start()
	w.pass(10)
	d := &domains{service: &service{machine: one.follower.machine}, followers: map[virt.UUID]*running{testDomain.UUID: {follower: one.follower}}}
	d.noteWatched()
	if until := d.machine.memory.watchedUntil(d.machine.boot); one.failure == nil || until != w.now-checkInterval {
		t.Errorf("at %v it has watched until %v, after the error %v", w.now, until, one.failure)
	}
}

// Bug 2072.
func TestAnAbortedMigrationGivesWayToNoParkThatItsHostHadOvertaken(t *testing.T) {
	w, one, _, _ := newWorld(t)
	one.destroy()
	w.settlesOn("parked")
	w.do(api.Op{Verb: api.Park, VM: "a"})
	w.do(api.Op{Verb: api.Move, VM: "b", Host: "host-3"})
	restore := w.backUp()
	one.start()
	w.settlesOn("host-1")
	one.cut = true
	one.become(virt.DomainPaused, int32(virt.DomainPausedMigration), virt.DomainEventSuspended, int32(virt.DomainEventSuspendedMigrated))
	w.pass(2)
	one.resume()
	w.pass(2)
	restore()
	one.cut = false
	w.settlesOn("host-1")
}

func TestADomainThatMigratesBeforeARestoreGetsItsLostVMBack(t *testing.T) {
	w, one, two, _ := newWorld(t)
	one.destroy()
	w.settlesOn("parked")
	restore := w.backUp()
	w.deploy("c")
	one.start()
	w.settlesOn("host-1")
	one.cut = true
	two.cut = true
	one.migrate(two)
	w.pass(2)
	restore()
	one.cut = false
	two.cut = false
	knownbug.Expect(t, knownbug.Bug{ID: "2073", Failure: "missing"}, func() error {
		if w.pass(3); w.places() != "host-2" {
			return errors.New("the VM is " + w.places())
		}
		return nil
	})
}
