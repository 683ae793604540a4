package libvirt

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/ticket"
)

// A world is the real intent, and hosts that each have a follower of one domain. libvirt, the agents and the clock are stand-ins.
type world struct {
	*testing.T
	state *intent.State
	now   time.Duration
	hosts []*testHost

	vms []TicketedVM // that the domain's metadata names
}

var key = ticket.Key("key")

// newWorld returns three hosts, and a domain with the VMs blue/a and blue/b that runs on the first.
func newWorld(t *testing.T) (w *world, one, two, three *testHost) {
	return newWorldAt(t, level.Highest)
}

func newWorldAt(t *testing.T, l level.Level) (w *world, one, two, three *testHost) {
	w = &world{T: t, state: intent.New(), now: time.Hour}
	w.state.Apply(intent.Command{At: w.time(), Raise: l})
	w.do(api.Op{Verb: api.PutTenant, CIDR: "10.0.0.0/16"})
	for id := range uint32(3) {
		h := &testHost{world: w, name: fmt.Sprint("host-", id+1), dir: t.TempDir(), links: map[string]link{}}
		w.do(api.Op{Verb: api.PutHost, Host: h.name, ID: id + 1, Address: fmt.Sprintf("192.0.2.%d:1", id+1)})
		w.state.Apply(intent.Command{At: w.time(), Token: &intent.TokenOp{Name: h.name, Grant: &api.Grant{Role: api.OneHost, Node: h.name, SHA256: api.HashSecret(h.name)}}})
		h.startService()
		w.hosts = append(w.hosts, h)
	}
	one, two, three = w.hosts[0], w.hosts[1], w.hosts[2]
	w.deploy("a", "b")
	one.start()
	w.settlesOn("host-1")
	return w, one, two, three
}

func (w *world) time() time.Time { return time.Unix(1_800_000_000, 0).Add(w.now) }

// do saves an admin's op. If that names no host or has a VM, it is for the tenant blue.
func (w *world) do(op api.Op) {
	w.Helper()
	if op.Host == "" && op.Verb != api.SetHostLimit || op.VM != "" {
		op.Tenant = "blue"
	}
	w.now += 10 * time.Millisecond
	if err := w.state.Apply(intent.Command{At: w.time(), ShareBits: 4, Ops: []intent.Op{{Op: op}}}).Results[0].Err(); err != nil {
		w.Fatal(err)
	}
}

// deploy starts VMs on the first host, and makes them the domain's.
func (w *world) deploy(names ...string) {
	w.vms = nil
	for _, name := range names {
		w.do(api.Op{Verb: api.Start, VM: name, Host: "host-1"})
		p, unsigned := w.state.Placement("blue", name, w.time())
		w.vms = append(w.vms, TicketedVM{*p.VM, key.Sign(unsigned, "blue", name)})
	}
}

// copyOfState returns what a server has that starts from a snapshot.
func (w *world) copyOfState() *intent.State {
	var snapshot bytes.Buffer
	if _, err := w.state.Snapshot().WriteTo(&snapshot); err != nil {
		w.Fatal(err)
	}
	state, err := intent.Restore(&snapshot)
	if err != nil {
		w.Fatal(err)
	}
	return state
}

// backUp returns a function that restores the intent as it is now.
func (w *world) backUp() (restore func()) {
	state := w.copyOfState()
	return func() {
		w.tellAgents()
		state.BeginRestoredEpoch(w.state.Epoch() + 1)
		w.state = state
		for _, h := range w.hosts {
			h.woken = true
		}
	}
}

func (w *world) tellAgents() {
	for _, h := range w.hosts {
		if h.cut {
			continue
		}
		h.list = node.HostVMs{Through: w.state.Seq(), Seqs: map[string]route.Seq{}}
		vms, _ := w.state.VMsOn(h.name)
		for _, vm := range vms.Page("", 100).Items {
			h.list.Seqs[vm.Port] = route.Seq(vm.Seq)
		}
		if err := h.list.Save(h.dir); err != nil {
			w.Fatal(err)
		}
	}
}

// pass lets some seconds go by, in each of which every service does what follower.run would.
func (w *world) pass(seconds int) {
	for range seconds {
		w.tellAgents()
		for _, h := range w.hosts {
			h.step()
		}
		w.now += time.Second
	}
}

// places returns the host of each VM of the domain.
func (w *world) places() string {
	var places []string
	for _, named := range w.vms {
		switch vm, problem := w.state.VM("blue", named.Name); {
		case problem != nil || vm.Port != named.Port:
			places = append(places, "missing")
		case vm.Parked:
			places = append(places, "parked")
		default:
			places = append(places, vm.Host)
		}
	}
	return strings.Join(places, " ")
}

func (w *world) mustBe(want ...string) {
	w.Helper()
	if len(want) == 1 {
		want = strings.Fields(strings.Repeat(want[0]+" ", len(w.vms)))
	}
	if got := w.places(); got != strings.Join(want, " ") {
		w.Fatalf("the VMs are %q, and not %q", got, want)
	}
}

// settlesOn requires that the VMs are soon in some places, and that nothing is written for two minutes after.
func (w *world) settlesOn(want ...string) {
	w.Helper()
	w.pass(3)
	w.mustBe(want...)
	seq := w.state.Seq()
	w.now += time.Minute
	w.pass(2)
	w.now += time.Minute
	w.pass(2)
	if w.state.Seq() != seq {
		w.Fatalf("the writes went on, and the VMs are %q", w.places())
	}
}

// A testHost is a host's libvirt, its devices and its way to the control servers.
type testHost struct {
	*world
	name, dir string
	follower  *follower // nil while the service is away
	woken     bool
	failure   error // of the last comparison
	list      node.HostVMs

	cut        bool
	beforeSave func() // runs once, between the sending of a write and its being saved

	exists    bool
	state     virt.DomainState
	reason    int32
	id        int32
	links     map[string]link
	lastIndex int32
	unplugged string // the name of a VM whose device the domain has lost
}

var testDomain = virt.Domain{Name: "upf", UUID: virt.UUID{1}}

func (h *testHost) startService() {
	log := slog.New(slog.NewTextHandler(h.Output(), nil)).With("host", h.name)
	m := &machine{host: h.name, nodeDir: h.dir, cluster: h, memory: openMemory(filepath.Join(h.dir, node.LibvirtDir), log),
		link: func(port string) (link, error) { return h.links[port], nil }, now: func() time.Duration { return h.now }}
	h.follower = m.newFollower(h, testDomain, missedSome, log)
	h.follower.hints.switchedOff = !h.exists
	if m.memory.noteStart() && h.exists {
		h.follower.missed = missedAll
	}
	h.woken = true
}

// forget leaves the host as if the service had never run there. The agent's attachments are kept, and then changed.
func (h *testHost) forget(change func(*node.Attachments)) {
	seen, dir := node.ReadAttachments(h.dir), filepath.Join(h.dir, node.LibvirtDir)
	change(&seen)
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700), seen.Save(h.dir)); err != nil {
		h.Fatal(err)
	}
}

func (h *testHost) stopService() { h.follower = nil }

func (h *testHost) step() {
	if f := h.follower; f != nil && (h.woken || h.failure != nil || f.awaitsPark() || f.hasParkToMake() || f.differsFrom(h.list)) {
		h.woken = false
		h.failure = f.compare(h.Context())
	}
}

func (h *testHost) become(state virt.DomainState, reason int32, event virt.DomainEventType, detail int32) {
	h.now += 10 * time.Millisecond
	h.state, h.reason = state, reason
	if h.follower != nil {
		h.follower.hints.noteLifecycle(event, detail, h.now)
		h.woken = true
	}
}

// attach gives each run the id 1, as a libvirt does that restarts between them.
func (h *testHost) attach() {
	h.exists, h.id = true, 1
	h.now += 10 * time.Millisecond
	seen := node.Attachments{Ports: map[string]node.Attachment{}}
	for _, vm := range h.vms {
		h.lastIndex++
		h.links[vm.Port] = link{index: h.lastIndex, carrier: true}
		seen.Ports[vm.Port] = node.Attachment{Index: h.lastIndex, At: h.now}
	}
	if err := seen.Save(h.dir); err != nil {
		h.Fatal(err)
	}
}

func (h *testHost) detach() {
	h.id = 0
	clear(h.links)
}

func (h *testHost) start() {
	h.attach()
	h.become(virt.DomainRunning, 0, virt.DomainEventStarted, 0)
}

func (h *testHost) destroy() {
	h.detach()
	h.become(virt.DomainShutoff, int32(virt.DomainShutoffDestroyed), virt.DomainEventStopped, int32(virt.DomainEventStoppedDestroyed))
}

func (h *testHost) suspend() {
	h.become(virt.DomainPaused, int32(virt.DomainPausedUser), virt.DomainEventSuspended, int32(virt.DomainEventSuspendedPaused))
}

func (h *testHost) resume() {
	h.become(virt.DomainRunning, 0, virt.DomainEventResumed, int32(virt.DomainEventResumedUnpaused))
}

// beginMigration goes as far as the domain's running on the other host.
func (h *testHost) beginMigration(to *testHost) {
	to.attach()
	to.become(virt.DomainPaused, int32(virt.DomainPausedMigration), virt.DomainEventStarted, int32(virt.DomainEventStartedMigrated))
	to.step()
	h.become(virt.DomainPaused, int32(virt.DomainPausedMigration), virt.DomainEventSuspended, int32(virt.DomainEventSuspendedMigrated))
	to.become(virt.DomainRunning, 0, virt.DomainEventResumed, int32(virt.DomainEventResumedMigrated))
}

func (h *testHost) migrate(to *testHost) {
	h.beginMigration(to)
	h.detach()
	h.become(virt.DomainShutoff, int32(virt.DomainShutoffMigrated), virt.DomainEventStopped, int32(virt.DomainEventStoppedMigrated))
}

var errNoDomain = virt.Error{Code: uint32(virt.ErrNoDomain)}

func (h *testHost) DomainGetXMLDesc(virt.Domain, virt.DomainXMLFlags) (string, error) {
	if !h.exists {
		return "", errNoDomain
	}
	var parts strings.Builder
	WriteXML(&parts, h.vms, 1464)
	text := parts.String()
	for _, vm := range h.vms {
		if vm.Name == h.unplugged {
			text = regexp.MustCompile(`<target dev='`+vm.Port+`'/>`).ReplaceAllString(text, "")
		}
	}
	return fmt.Sprintf("<domain id='%d'>%s</domain>", h.id, text), nil
}

func (h *testHost) DomainGetState(virt.Domain, uint32) (state, reason int32, err error) {
	if !h.exists {
		return 0, 0, errNoDomain
	}
	return int32(h.state), h.reason, nil
}

var errCut = errors.New("no control server answered")

func (h *testHost) epoch() route.Epoch { return h.world.state.Epoch() }

func (h *testHost) placement(_ context.Context, i Interface) (api.Placement, error) {
	if h.cut {
		return api.Placement{}, errCut
	}
	shown := key.Find([]string{i.Ticket}, i.Tenant, i.VM)
	if problem := h.world.state.CheckMeantFor(h.world.state.Keyring().Find(intent.HashOf(h.name)), shown, i.Tenant, i.VM); problem != nil && shown.Port == 0 {
		return api.Placement{}, problem
	} else if problem != nil {
		return h.world.state.PlacementOfStopped(shown.Port, h.time()), nil
	}
	p, _ := h.world.state.Placement(i.Tenant, i.VM, h.time())
	return p, nil
}

func (h *testHost) atomic(_ context.Context, ops []api.Op, interfaces []Interface, heldUp time.Duration) ([]api.Result, error) {
	if h.cut {
		return nil, errCut
	}
	arrived := h.now - heldUp
	if meanwhile := h.beforeSave; meanwhile != nil {
		h.beforeSave = nil
		meanwhile()
	}
	h.now += 10 * time.Millisecond
	cmd := intent.Command{At: h.time(), By: intent.HashOf(h.name), Atomic: len(ops) > 1}
	for i, op := range ops {
		if h.world.state.Level() < level.L12 {
			cmd.Ops = append(cmd.Ops, intent.Op{Op: op})
			continue
		}
		cmd.Ops = append(cmd.Ops, intent.Op{Op: op, HeldUpMillis: uint32((h.now - arrived).Milliseconds()), Ticket: key.Find([]string{interfaces[i].Ticket}, op.Tenant, op.VM)})
	}
	results := h.world.state.Apply(cmd).Results
	for _, r := range results {
		if r.Problem != nil && r.Problem.Code != api.CodeAborted {
			return nil, r.Problem
		}
	}
	return results, nil
}
