package traffic

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

// A hostState is one that host-2 can be in.
type hostState struct {
	enter, leave func(*world)
	called       string
	hasAgent     bool // that is ready
}

func hostStates() map[string]hostState {
	nothing := func(*world) {}
	kill := func(w *world) { w.fault(lab.Kill, "host-2") }
	cut := func(w *world) { w.cutFromReflectors("host-2") }
	heal := func(w *world) { w.fault(lab.Heal) }
	return map[string]hostState{
		"up":         {nothing, nothing, api.Up, true},
		"cut off":    {cut, heal, api.Headless, true},
		"agent away": {kill, func(w *world) { w.restart("host-2") }, api.Headless, false},
		"restarting": {func(w *world) { cut(w); w.fault(lab.Restart, "host-2") }, heal, api.Headless, false},
	}
}

// A clusterEvent comes after the host has entered its state, and before the changes.
type clusterEvent string

const (
	noEvent          clusterEvent = "no event"
	aRestore         clusterEvent = "a restore"
	anUpgrade        clusterEvent = "an upgrade"
	anUpgradeWithout clusterEvent = "an upgrade of all others"
)

// The rows and columns are those of docs/internals/host-states.md. host-2 is the host in question.
func TestEveryKindOfChangeInEveryStateOfAHost(t *testing.T) {
	t.Parallel()
	for name, state := range hostStates() {
		for _, event := range []clusterEvent{noEvent, aRestore, anUpgrade, anUpgradeWithout} {
			if event != anUpgradeWithout || state.called != api.Up { // which could not be finished
				t.Run(fmt.Sprintf("%s, %s", name, event), func(t *testing.T) { tryEveryChange(t, state, event) })
			}
		}
	}
}

func tryEveryChange(t *testing.T, state hostState, event clusterEvent) {
	options := lab.Options{Hosts: 4}
	if event == anUpgrade || event == anUpgradeWithout {
		options.NodeBin = labtest.Previous(t)
	}
	w := newWorldOf(t, options)
	changes := w.changesAroundHost2()
	if options.NodeBin != "" {
		w.upgrade("controls", "reflectors", "host-1", "host-3", "host-4")
	}
	if event == anUpgrade {
		w.upgrade("host-2")
	}
	steady := w.pinger(w.start("red/far", "host-1"), w.start("red/near", "host-2")) // at the addresses of two of blue's
	state.enter(w)
	called := state.called
	w.within(withdrawal, "the host was "+called, func() bool { return w.state("host-2") == called })
	switch event {
	case aRestore:
		w.backUp()(bin)
		if !state.hasAgent {
			called = api.Down
		}
		w.within(withdrawal, "after the restore the host was "+called, func() bool { return w.state("host-2") == called })
	case anUpgrade, anUpgradeWithout:
		_, err := w.client.FinishUpgrade(t.Context())
		w.must(err)
	}

	var saved []hostChange
	for _, c := range changes {
		_, err := w.client.Do(t.Context(), c.op)
		if c.when == refused && called != api.Up {
			if api.CodeOf(err) != api.CodeHostDown {
				t.Fatalf("%s: got %v", c.name, err)
			}
			continue
		}
		w.must(err)
		saved = append(saved, c)
		if c.op.Verb == api.PutPrefix && event == anUpgradeWithout && !state.hasAgent {
			const failure = "a kernel of the previous release gives out packets by its old prefix"
			knownbug.Expect(t, knownbug.Bug{ID: "781", Failure: failure}, func() error {
				for began := time.Now(); time.Since(began) < convergence; {
					if c.holds() {
						return nil
					}
				}
				return errors.New(failure)
			})
		} else if c.when == atOnce || c.when == unlessDown && called != api.Down || called == api.Up {
			w.within(convergence, "this had taken effect: "+c.name, c.holds)
		}
	}
	if event == anUpgradeWithout {
		w.fault(lab.Heal)
		w.upgrade("host-2")
	} else {
		state.leave(w)
	}
	w.within(patience, "the host was up", func() bool { return w.ready("host-2") && w.state("host-2") == api.Up })
	for _, c := range saved {
		w.within(convergence, "this held with the host back: "+c.name, c.holds)
	}
	if called != api.Down {
		w.lostNothing(steady)
		return
	}
	const failure = "the restore cut off the host's VMs"
	knownbug.Expect(t, knownbug.Bug{ID: "1673", Failure: failure, Sometimes: true}, func() error {
		if len(Lost(steady.Stop())) > 0 {
			return errors.New(failure)
		}
		return nil
	})
}

// upgrade restarts some nodes with this release, one at a time.
func (w *world) upgrade(names ...string) {
	w.Helper()
	nodes, err := w.lab.Select(names...)
	w.must(err)
	for _, node := range nodes {
		_, err := w.lab.Apply(w.Context(), lab.Fault{Op: lab.Restart, Nodes: []string{node.Name}, Graceful: true, Bin: bin})
		w.must(err)
		w.must(w.lab.AwaitReady(w.Context(), node))
	}
}

// backUp returns a function that kills the control servers, and restores the cluster as it is now on the machine of the first.
// The restored server runs from the programs in a directory.
func (w *world) backUp() (restore func(programs string)) {
	dir := w.TempDir()
	w.run(stranger, "%s/perch backup %s/backup --lab %s", bin, dir, w.lab.Dir())
	return func(programs string) {
		w.fault(lab.Kill, "controls")
		places := fmt.Sprintf("--node-dir %s/node --data-dir %[1]s/data", dir)
		w.run(stranger, "%s/perch restore %s/backup --name control-9 --address %v --config %[2]s/client.json %[4]s", bin, dir, w.ip(stranger), places)
		w.daemon(stranger, strings.Fields(programs+"/perch control "+places)...)
		w.within(patience, "the restored server had heard the other hosts", func() bool {
			hosts, err := w.client.Hosts(w.Context())
			return err == nil && !slices.ContainsFunc(hosts, func(h api.Host) bool { return h.Name != "host-2" && h.State != api.Up })
		})
	}
}

// An effect says what becomes of a change while a host is headless.
type effect int

const (
	atOnce     effect = iota
	unlessDown        // at once, but it cannot be seen while other hosts send nothing there
	onReturn
	refused
)

type hostChange struct {
	name  string
	op    api.Op
	when  effect
	holds func() bool
}

// changesAroundHost2 starts the VMs that the changes need. No change undoes another.
func (w *world) changesAroundHost2() []hostChange {
	far, near := w.start("blue/far", "host-1"), w.start("blue/near", "host-2")
	guest := func(name string) api.VM { return w.move(w.start(name, "host-3"), "host-2") } // whose address no block leads there
	stops, parks, leaves := guest("blue/stops"), guest("blue/parks"), w.start("blue/leaves", "host-2")
	peer, comes := w.start("blue/peer", "host-3"), w.start("blue/comes", "host-3")
	w.setGroup("blue/opens")
	w.setGroup("blue/closed")
	guarded, open := w.startIn("blue/guarded", "host-2", "opens"), w.start("blue/open", "host-2")
	for _, name := range []string{"a", "b", "c"} {
		w.startMember(name, "host-2")
	}
	w.setPrefix("blue/web", "100.64.0.0/16", "a", "b")
	f := w.flowsOf(far)

	reaches := func(from, to api.VM) func() bool { return func() bool { return w.pings(from, to.Address) } }
	isDropped := func(to api.VM) func() bool { return func() bool { return w.fate(far, to.Address) == Drop } }
	answers := func(member string) func() bool {
		return func() bool {
			got := tally(f.members(300 * time.Millisecond))
			return got[member] > 0 && got[""] == 0 && got["b"] == 0
		}
	}
	via := func(vms ...string) api.Op {
		return api.Op{Verb: api.PutPrefix, Tenant: "blue", Name: "web", CIDR: "100.64.0.0/16", Via: api.ListOf(vms...), DespiteHeadless: true}
	}
	return []hostChange{
		{"a VM starts there", op(api.Start, "blue/new", "host-2"), refused, func() bool {
			vm, err := w.client.VM(w.Context(), "blue", "new")
			return err == nil && w.pings(far, vm.Address)
		}},
		{"a VM moves there", op(api.Move, Name(comes), "host-2"), refused, func() bool { return w.fate(near, comes.Address) == "port "+comes.Port && w.pings(far, comes.Address) }},
		{"its VM stops", op(api.Stop, Name(stops), ""), atOnce, isDropped(stops)},
		{"its VM is parked", op(api.Park, Name(parks), ""), atOnce, isDropped(parks)},
		{"its VM moves away", op(api.Move, Name(leaves), "host-1"), atOnce, func() bool { return w.fate(far, leaves.Address) == "port "+leaves.Port && w.pings(far, leaves.Address) }},
		{"a peer moves", op(api.Move, Name(peer), "host-1"), unlessDown, func() bool { return w.fate(far, peer.Address) == "port "+peer.Port && w.pings(near, peer.Address) }},
		{"its VM leaves a prefix", via("a"), unlessDown, answers("a")},
		{"its VM joins a prefix", via("a", "c"), refused, answers("c")},
		{"its VM's groups change", api.Op{Verb: api.SetGroups, Tenant: "blue", VM: open.Name, Groups: api.ListOf("closed")}, refused, func() bool { return !w.pings(far, open.Address) }},
		{"its VM's rules change", w.groupOp("blue/opens", "in icmp"), onReturn, reaches(far, guarded)},
	}
}

// Each reflector keeps on its disk which routes were announced, so it needs no agent to announce them again.
func TestAHostThatStartsAfterAllReflectorsHaveRestartedReachesAnAbsentAgentsVMs(t *testing.T) {
	startAHostAfterAllReflectors(t, lab.DiskKept)
}

// Bug 1672.
func TestAHostThatStartsAfterAllReflectorsHaveLostTheirDisksReachesAnAbsentAgentsVMs(t *testing.T) {
	startAHostAfterAllReflectors(t, lab.DiskEmpty)
}

func startAHostAfterAllReflectors(t *testing.T, disk string) {
	w := newWorld(t, 5)
	server := w.move(w.start("blue/server", "host-3"), "host-2")
	w.killMachine("host-1")
	w.fault(lab.Kill, "host-2")
	w.within(withdrawal, "one host was down, and one headless", func() bool { return w.state("host-1") == api.Down && w.state("host-2") == api.Headless })
	time.Sleep(convergence) // a reflector saves that every 2 s
	w.fault(lab.Kill, "reflectors")
	_, err := w.lab.Apply(t.Context(), lab.Fault{Op: lab.Restart, Nodes: []string{"reflectors"}, Disk: disk})
	w.must(err)
	if disk == lab.DiskEmpty { // The new host must not be drawn as a helper, as it has nothing to vouch for.
		w.must(w.lab.AwaitReady(t.Context(), w.lab.Reflectors()...))
		w.within(withdrawal, "the host was headless again", func() bool { return w.state("host-2") == api.Headless && w.state("host-1") == api.Down })
	}
	w.restart("host-1")
	w.within(patience, "the new host was up", func() bool { return w.state("host-1") == api.Up })
	client := w.start("blue/client", "host-1")
	w.within(withdrawal, "its VM reached the absent agent's", func() bool { return w.pings(client, server.Address) })
}
