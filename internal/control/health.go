package control

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/diagnosis"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// A checker gathers the facts about the cluster's health: the hosts' from census.go, and the
// control servers' from rollcall.go. Package diagnosis judges them.
type checker struct {
	replica *localReplica
	machine *machine
	store   requestLog
	fleet   *fleet
	node    *node.Dir
	dialer  session.Dialer
	started time.Time // when the server did

	ages     ages
	census   rationed[census]
	health   rationed[findings]
	rollCall rationed[[]api.ControlHealth]

	unreached gaps // the control servers that this one has no direct link to
	undialled gaps // the reflectors that have a session with this server, and that it cannot dial
	hostless  gaps // the reflectors that no host reaches
}

// newChecker returns the Checker of a server that started at the given time.
func newChecker(local *localReplica, hosts *fleet, self *node.Dir, dialer session.Dialer, started time.Time) *checker {
	return &checker{replica: local, machine: local.machine, store: local.store, fleet: hosts, node: self, dialer: dialer, started: started}
}

// Run keeps noting the server's seq and its missing links, until ctx ends. Both are judged by how long they have lasted.
func (ch *checker) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { every(ctx, ageTick, func() { ch.ages.note(ch.machine.seq(), time.Now()) }) })
	tasks.Go(func() { every(ctx, ageTick, ch.noteGaps) })
	tasks.Wait()
}

// DueSeq returns the seq that every node is promised to have by now.
func (ch *checker) DueSeq() route.Seq { return ch.ages.due(time.Now()) }

// A findings is the cluster's health, in two forms: not every caller may see VMs' names.
type findings struct {
	whole    api.Health
	nameless api.Health // names no tenant or VM
}

// Report examines the cluster. Callers that ask at about the same time share one result, and must not change it.
func (ch *checker) Report() findings { return ch.health.get(ch.examine) }

// MayNameVMs reports whether a Report that is asked for now could name a VM, for want of its port or its carrier.
func (ch *checker) MayNameVMs() bool {
	due := ch.ages.due(time.Now().Add(answerLimit))
	return ch.fleet.countUnwired(due)+ch.fleet.selfChecks().countNoCarrier(due) > 0
}

func (ch *checker) examine() findings {
	members, _ := ch.node.Roster()
	roll := make(chan []api.ControlHealth)
	go func() { roll <- ch.callRoll(members.Controls.Counted()) }()
	c := ch.census.get(ch.takeCensus)

	facts := diagnosis.Cluster{Controls: <-roll, Reflectors: []api.ReflectorHealth{}, Hosts: ch.withVMs(c), Now: c.now, Soon: c.soon}
	for _, member := range members.Reflectors.Counted() {
		reflector := c.reflector(member, facts.Controls, ch.node.Name)
		reflector.Program = describeRelease(ch.fleet.reflectorRelease(member.ID).Release)
		facts.Reflectors = append(facts.Reflectors, reflector)
	}
	for _, member := range slices.Concat(members.Controls, members.Reflectors) {
		if member.State == roster.Joining {
			facts.Joining = append(facts.Joining, member.Name)
		}
	}
	facts.Status = ch.status()
	facts.MissingPorts = ch.namePorts(ch.fleet.unwired(), c.due)
	lost, never := ch.fleet.selfChecks().noCarrier()
	facts.LostCarrier = ch.namePorts(lost, c.due)
	facts.NoCarrierYet = ch.namePorts(never, c.due)
	facts.AwaitsConsent = ch.store.AwaitsConsent()
	facts.Level = ch.machine.level()
	facts.Hostless = ch.hostless.lasting(hostsDialWithin, time.Now())
	whole := diagnosis.Health(facts)
	if len(facts.MissingPorts)+len(facts.LostCarrier)+len(facts.NoCarrierYet) == 0 {
		return findings{whole, whole}
	}
	for _, ports := range [][]diagnosis.MissingPort{facts.MissingPorts, facts.LostCarrier, facts.NoCarrierYet} {
		for i := range ports {
			ports[i].Tenant, ports[i].VM = "", ""
		}
	}
	return findings{whole, diagnosis.Health(facts)}
}

func (c census) reflector(member roster.Member, controls []api.ControlHealth, self string) api.ReflectorHealth {
	r := api.ReflectorHealth{Name: member.Name, Address: member.Addr, State: api.Down}
	a := c.reflectors[member.Name]
	if a == nil {
		// If this server hears it too, it has frozen, and the others have yet to notice.
		hears := func(server api.ControlHealth) bool { return slices.Contains(server.Reflectors, member.Name) }
		if slices.ContainsFunc(controls, hears) && !slices.ContainsFunc(controls, func(server api.ControlHealth) bool { return server.Name == self && hears(server) }) {
			r.State = api.Unknown
		}
		return r
	}
	says := a.Condition
	r.Cursor, r.Expires = uint64(a.Cursor), time.Unix(int64(says.Expires), 0).UTC()
	r.Hosts, r.Fed, r.Peers, r.Owed = int(says.Hosts), int(says.Fed), int(says.Peers), int(says.Owed)
	switch {
	case !says.Sound:
		r.State = api.Unsound
	case a.Cursor < c.due:
		r.State = api.Behind
	default:
		r.State = api.Current
	}
	return r
}

// withVMs counts the VMs of the hosts that are down or headless, or are stand-ins among hosts that
// forward in the kernel. That is a pass over all VMs, so writes do not wait for it.
func (ch *checker) withVMs(c census) []diagnosis.Host {
	hosts := slices.Clone(c.hosts)
	counted := map[route.HostID]*diagnosis.Host{}
	for i, h := range hosts {
		if h.State == api.Down || h.State == api.Headless || h.StandIn && c.inKernel {
			counted[route.HostID(h.ID)] = &hosts[i]
		}
	}
	if len(counted) == 0 {
		return hosts
	}
	var placements iter.Seq2[string, route.VM]
	ch.machine.read(func(state *intent.State) { placements = state.Placements() })
	for _, p := range placements {
		if h := counted[p.Host]; h != nil {
			h.VMs++
		}
	}
	return hosts
}

// namePorts looks up the VM and the port of each placement that hosts have listed by its seq.
// It leaves out those that are not that host's, and those later than due.
func (ch *checker) namePorts(byHost map[route.HostID][]route.Seq, due route.Seq) (missing []diagnosis.MissingPort) {
	if len(byHost) == 0 {
		return nil
	}
	var all iter.Seq2[string, route.VM]
	ch.machine.read(func(state *intent.State) { all = state.Placements() })
	var names []string
	var vms []route.VM
	for name, vm := range all {
		if _, listed := slices.BinarySearch(byHost[vm.Host], vm.Seq); listed && vm.Seq <= due {
			names, vms = append(names, name), append(vms, vm)
		}
	}
	ch.machine.read(func(state *intent.State) {
		for i, vm := range vms {
			_, tenant := state.TenantByID(vm.Key.Tenant())
			missing = append(missing, diagnosis.MissingPort{Tenant: tenant, VM: names[i], Port: state.PortMask.Flip(vm.Port).Name(), Host: state.HostName(vm.Host)})
		}
	})
	return missing
}
