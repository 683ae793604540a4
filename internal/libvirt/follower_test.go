package libvirt

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

// disturbances are what may happen on a host whose domain stays there.
var disturbances = map[string]func(*testHost){
	"a pause":                  (*testHost).suspend,
	"a dump":                   func(h *testHost) { h.suspend(); h.step(); h.resume() },
	"a restart of the service": (*testHost).startService,
	"the service's first run": func(h *testHost) {
		h.forget(func(a *node.Attachments) { clear(a.Ports) }) // as the agent is upgraded too
		h.startService()
	},
}

// Bug 1180.
func TestAnOldCopyTakesNoVM(t *testing.T) {
	for name, disturb := range disturbances {
		t.Run(name, func(t *testing.T) {
			w, one, two, _ := newWorld(t)
			one.cut = true
			two.start()
			w.settlesOn("host-2")
			disturb(one)
			one.cut = false
			w.settlesOn("host-2")
			one.destroy()
			w.settlesOn("host-2")
		})
	}
}

func TestAStartThatWasHeldUpGivesWayToALaterOne(t *testing.T) {
	w, one, two, three := newWorld(t)
	two.cut = true
	one.migrate(two)
	w.pass(5)
	three.start()
	w.pass(5)
	two.startService()
	two.cut = false
	w.settlesOn("host-3")
	w.do(api.Op{Verb: api.Stop, VM: "b"})
	w.settlesOn("host-3", "missing")
}

func TestAStartWhileTheServiceIsAwayUndoesNothingLater(t *testing.T) {
	w, one, two, _ := newWorld(t)
	one.stopService()
	one.destroy()
	one.start()
	w.pass(2)
	two.start()
	w.pass(2)
	w.do(api.Op{Verb: api.Park, VM: "a"})
	one.startService()
	w.settlesOn("parked", "host-2")
}

// Bug 1502.
func TestAnArrivalThatNobodyTimedUndoesNoPark(t *testing.T) {
	w, one, _, _ := newWorld(t)
	before := node.ReadAttachments(one.dir)
	one.stopService()
	one.destroy()
	one.start()
	w.pass(5)
	w.do(api.Op{Verb: api.Park, VM: "a"})
	w.pass(5)
	if err := before.Save(one.dir); err != nil { // as the agent was away too
		t.Fatal(err)
	}
	one.startService()
	w.settlesOn("parked", "host-1")
}

// Bug 1663.
func TestAnArrivalThatNobodyTimedUndoesNoMove(t *testing.T) {
	w, one, two, _ := newWorld(t)
	before := node.ReadAttachments(one.dir)
	one.stopService()
	one.destroy()
	one.start()
	w.pass(5)
	two.start()
	w.pass(3)
	w.do(api.Op{Verb: api.Move, VM: "a", Host: "host-3"})
	w.pass(5)
	if err := before.Save(one.dir); err != nil { // as the agent was away too
		t.Fatal(err)
	}
	one.startService()
	w.settlesOn("host-3", "host-2")
}

// Bug 1663.
func TestAnArrivalThatNobodyTimedTakesAVMThatWasPlacedWhileTheServiceStillWatched(t *testing.T) {
	w, one, two, _ := newWorld(t)
	one.stopService()
	w.pass(10)
	two.follower.memory.noteWatched(two.follower.boot, w.now)
	two.stopService()
	two.start()
	w.pass(3)
	if err := (node.Attachments{}).Save(two.dir); err != nil { // as the agent was away too
		t.Fatal(err)
	}
	two.startService()
	w.settlesOn("host-2")
}

// Bug 1192.
func TestADomainThatArrivesBeforeTheServicesFirstRunIsTaken(t *testing.T) {
	for name, agent := range map[string]func(*node.Attachments){
		"the agent has seen it": func(*node.Attachments) {},
		"the agent is old":      func(a *node.Attachments) { a.Ports = nil },
	} {
		t.Run(name, func(t *testing.T) {
			w, one, two, _ := newWorld(t)
			one.stopService()
			two.stopService()
			one.migrate(two)
			w.pass(5)
			two.forget(agent)
			two.startService()
			w.settlesOn("host-2")
		})
	}
}

// Bug 1193.
func TestADomainFromBeforeTheUpgradeNeedsNoTicketUntilItHasOne(t *testing.T) {
	w, one, two, three := newWorldAt(t, level.L11)
	renewed := slices.Clone(w.vms)
	for i := range w.vms {
		w.vms[i].Ticket = ""
	}
	one.destroy()
	w.settlesOn("parked")
	w.state.Apply(intent.Command{At: w.time(), Raise: level.L12})
	one.start()
	w.settlesOn("host-1")
	one.migrate(two)
	w.settlesOn("host-2")

	ticketless := w.vms
	w.vms = renewed
	two.woken = true
	w.settlesOn("host-2")
	w.vms = ticketless
	three.start()
	w.settlesOn("host-2")
	if api.CodeOf(three.failure) != api.CodeForbidden {
		t.Errorf("a host with no ticket got %v", three.failure)
	}
}

// Bug 1194.
func TestOfTwoStartsThatWereHeldUpTheLaterWins(t *testing.T) {
	w, one, two, three := newWorld(t)
	one.destroy()
	w.settlesOn("parked")
	two.cut, three.cut = true, true
	two.start()
	w.pass(4)
	three.start()
	w.pass(4)
	two.cut = false
	w.settlesOn("host-2")
	three.cut = false
	w.settlesOn("host-3")
}

func TestAClockThatWasAheadHoldsUpNoClaim(t *testing.T) {
	w, one, two, _ := newWorld(t)
	one.destroy()
	w.now += time.Hour
	w.do(api.Op{Verb: api.Move, VM: "a", Host: "host-3"})
	w.now -= time.Hour
	two.cut = true
	two.start()
	w.pass(5)
	two.cut = false
	w.settlesOn("host-2")
}

func TestAnOldCopyTakesNoVMAfterARestore(t *testing.T) {
	w, one, two, three := newWorld(t)
	one.migrate(three)
	w.settlesOn("host-3")
	restore := w.backUp()
	three.migrate(one)
	w.settlesOn("host-1")
	one.stopService()
	two.start()
	w.settlesOn("host-2")
	restore()
	one.startService()
	w.settlesOn("host-2")
}

// Bug 1181.
func TestAnOperatorsParkOrStopStays(t *testing.T) {
	for name, disturb := range disturbances {
		t.Run(name, func(t *testing.T) {
			w, one, _, _ := newWorld(t)
			w.do(api.Op{Verb: api.Park, VM: "a"})
			disturb(one)
			w.settlesOn("parked", "host-1")
			w.do(api.Op{Verb: api.Stop, VM: "b"})
			one.suspend()
			one.startService()
			w.settlesOn("parked", "missing")
			one.destroy()
			one.start()
			w.settlesOn("host-1")
		})
	}
}

func TestAMoveThatWasHeldUpUndoesNoPark(t *testing.T) {
	w, one, two, _ := newWorld(t)
	two.cut = true
	one.migrate(two)
	w.pass(5)
	w.do(api.Op{Verb: api.Park, VM: "a"})
	w.do(api.Op{Verb: api.PutGroup, Name: "closed"})
	w.do(api.Op{Verb: api.SetGroups, VM: "b", Groups: api.ListOf("closed")})
	two.cut = false
	w.settlesOn("parked", "host-2")
}

// Bug 1182.
func TestALateMoveLeavesNoVMWhereItsDomainIsNot(t *testing.T) {
	for name, comeBack := range map[string]func(w *world, one, two *testHost){
		"to a drained host": func(w *world, one, two *testHost) {
			w.do(api.Op{Verb: api.Drain, Host: "host-1"})
			two.migrate(one)
			one.step()
		},
		"while the service is away": func(w *world, one, two *testHost) {
			one.stopService()
			two.migrate(one)
			one.startService()
			one.step()
		},
		"to a host whose own move is later still": func(w *world, one, two *testHost) {
			two.migrate(one)
			w.now += 5 * promptly
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, one, two, _ := newWorld(t)
			one.migrate(two)
			two.beforeSave = func() { comeBack(w, one, two) }
			two.step()
			w.settlesOn("host-1")
		})
	}
}

func TestAMigrationThatFailsAtItsEndGivesTheVMsBack(t *testing.T) {
	w, one, two, _ := newWorld(t)
	one.beginMigration(two)
	w.settlesOn("host-2")
	two.destroy()
	w.settlesOn("parked")
	one.resume()
	w.settlesOn("host-1")
}

// Bug 1183.
func TestWhatEndsWhileTheServiceIsAwayIsParked(t *testing.T) {
	w, one, _, _ := newWorld(t)
	one.stopService()
	one.unplugged = "b"
	delete(one.links, w.vms[1].Port)
	disturbances["the service's first run"](one)
	w.settlesOn("host-1", "parked")

	one.stopService()
	one.destroy()
	one.exists = false
	one.startService()
	w.settlesOn("parked")
	if left := one.follower.memory.domains(); len(left) > 0 {
		t.Errorf("the service still has records of %v", left)
	}
}

func TestADomainThatMigratesAndEndsUnheardIsParked(t *testing.T) {
	w, one, two, _ := newWorld(t)
	two.cut = true
	one.migrate(two)
	w.pass(25)
	w.mustBe("host-1") // so that a late move still gets their flows
	two.destroy()
	two.cut = false
	w.pass(5)
	w.settlesOn("parked")
}

// Bug 1184.
func TestAParkThatIsPutOffIsMadeLater(t *testing.T) {
	w, one, _, _ := newWorld(t)
	one.destroy()
	for _, vm := range w.vms {
		one.links[vm.Port] = link{index: 1, carrier: true}
	}
	w.settlesOn("host-1")
	clear(one.links)
	w.settlesOn("parked")
}

// Bug 1185.
func TestARedeployedDomainComesBackAfterARestore(t *testing.T) {
	for _, names := range [][]string{{"a"}, {"a", "c"}, {"c", "d"}, {"b", "a"}} {
		t.Run(fmt.Sprint(names), func(t *testing.T) {
			w, one, _, _ := newWorld(t)
			restore := w.backUp()
			one.destroy()
			w.do(api.Op{Verb: api.Stop, VM: "a"})
			w.do(api.Op{Verb: api.Stop, VM: "b"})
			w.deploy(names...)
			one.start()
			w.settlesOn("host-1")
			restore()
			w.settlesOn("host-1")
		})
	}
}

func TestADomainThatStartsAsTheServersAreLostComesBack(t *testing.T) {
	w, one, _, _ := newWorld(t)
	restore := w.backUp()
	one.destroy()
	w.deploy("c")
	one.start()
	restore()
	w.settlesOn("host-1")
}

func TestADomainsVMsComeBackAllOrNone(t *testing.T) {
	w, one, _, _ := newWorld(t)
	restore := w.backUp()
	one.destroy()
	w.deploy("c", "d")
	one.start()
	w.settlesOn("host-1")
	restore()
	w.do(api.Op{Verb: api.Start, VM: "c", Host: "host-2", Address: "10.0.200.1"})
	w.settlesOn("missing")
	w.do(api.Op{Verb: api.Stop, VM: "c"})
	w.settlesOn("host-1")
}

// Bug 1186.
func TestAGuestOnADrainedOrFullHostIsNotCutOff(t *testing.T) {
	w, one, two, three := newWorld(t)
	w.do(api.Op{Verb: api.Drain, Host: "host-2"})
	one.migrate(two)
	w.settlesOn("host-2")
	w.do(api.Op{Verb: api.SetHostLimit, MaxVMs: 1})
	two.migrate(three)
	w.settlesOn("host-3")
}

// Bug 1187.
func TestALostVMComesBackNoMoreOpenThanItWas(t *testing.T) {
	nothing := func(*testHost) {}
	for name, c := range map[string]struct {
		before, after func(*testHost)
		want          string
	}{
		"the service has seen the change": {nothing, nothing, "host-1"},
		"it is away for the restore":      {nothing, (*testHost).startService, "host-1"},
		"it was away for the change":      {(*testHost).stopService, (*testHost).startService, "missing"},
		"the domain was off":              {func(h *testHost) { h.destroy(); h.step() }, (*testHost).start, "missing"},
	} {
		t.Run(name, func(t *testing.T) {
			w, one, _, _ := newWorld(t)
			w.do(api.Op{Verb: api.PutGroup, Name: "closed"})
			restore := w.backUp()
			one.destroy()
			w.deploy("c")
			one.start()
			w.settlesOn("host-1")
			c.before(one)
			w.do(api.Op{Verb: api.SetGroups, VM: "c", Groups: api.ListOf("closed")})
			w.pass(1)
			restore()
			c.after(one)
			w.settlesOn(c.want)
			if vm, problem := w.state.VM("blue", "c"); problem == nil && vm.Groups != api.ListOf("closed") {
				t.Errorf("it came back in the groups %q", vm.Groups)
			} else if problem != nil && !strings.Contains(fmt.Sprint(one.failure), "perch vm start blue/c host-1 --port "+w.vms[0].Port) {
				t.Errorf("the service says %v", one.failure)
			}
		})
	}
}

func TestALostVMThatWasInNoGroupComesBackSo(t *testing.T) {
	w, one, _, _ := newWorld(t)
	w.do(api.Op{Verb: api.PutGroup, Name: "closed"})
	restore := w.backUp()
	one.destroy()
	w.deploy("c")
	one.start()
	w.settlesOn("host-1")
	restore()
	w.settlesOn("host-1")
}

func TestTheVMsFollowTheirDomainWhateverIsMissed(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, at, _, _ := newWorld(t)
			rng := rand.New(rand.NewPCG(seed, 0))
			change := func() {
				switch to := w.hosts[rng.IntN(3)]; {
				case at == nil:
					at = to
					at.start()
				case to != at:
					at.migrate(to)
					at = to
				default:
					at.destroy()
					at.exists = rng.IntN(2) == 0
					at = nil
				}
			}
			for range 5 {
				for range rng.IntN(20) {
					switch h := w.hosts[rng.IntN(3)]; rng.IntN(8) {
					case 0:
						h.cut = !h.cut
					case 1:
						h.stopService()
					case 2:
						h.startService()
					case 3:
						h.beforeSave = func() { change(); w.now += 2 * promptly }
					case 4:
						w.pass(2)
					case 5:
						h.step()
					default:
						change()
					}
				}
				for _, h := range w.hosts {
					h.cut, h.beforeSave = false, nil
					if h.follower == nil {
						h.startService()
					}
				}
				w.pass(3)
				if at != nil {
					w.mustBe(at.name)
				} else {
					w.now += handoverLimit
					w.settlesOn("parked")
				}
			}
		})
	}
}
