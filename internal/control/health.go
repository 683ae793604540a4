package control

import (
	"context"
	"iter"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/diagnosis"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// checkup is what the server keeps in order to say how the cluster is. The facts
// come from census.go and rollcall.go, and package diagnosis judges them.
type checkup struct {
	dialer   session.Dialer
	ages     ages
	census   rationed[census]
	health   rationed[findings]
	rollCall rationed[[]api.ControlHealth]

	unreached gaps // the control servers that this one has no direct link to
	undialled gaps // the reflectors that have a session with this server, and that it cannot dial
	hostless  gaps // the reflectors that no host reaches
}

// findings is the cluster's health as two kinds of caller may see it.
type findings struct {
	whole    api.Health
	nameless api.Health // names no tenant or VM
}

func (s *server) addHealth(v1 huma.API) {
	huma.Register(v1, operation(http.MethodGet, "/v1/health", "get-health", "Find what is wrong with the cluster, and what to do"), s.getHealth)
	huma.Register(v1, operation(http.MethodGet, "/v1/fleet", "get-fleet", "See the state of every host"), s.getFleet)
	huma.Register(v1, operation(http.MethodGet, "/v1/trace", "get-trace", "Follow an address from the intent to a real packet"), s.getTrace)
}

func (s *server) getFleet(context.Context, *struct{}) (*found[api.Fleet], error) {
	hosts := s.census.get(s.takeCensus).hosts
	fleet := api.Fleet{
		Seq: uint64(s.machine.seq()), Counts: diagnosis.Count(hosts),
		Names: make([]string, len(hosts)), IDs: make([]uint32, len(hosts)), States: make([]string, len(hosts)),
	}
	for i, h := range hosts {
		fleet.Names[i], fleet.IDs[i], fleet.States[i] = h.Name, h.ID, h.State
	}
	return &found[api.Fleet]{fleet}, nil
}

// getHealth needs no majority, except to name the VMs that have no port.
func (s *server) getHealth(ctx context.Context, _ *struct{}) (*found[api.Health], error) {
	named := make(chan bool, 1)
	due := s.ages.due(time.Now().Add(answerLimit))
	if s.fleet.countUnwired(due)+s.fleet.selfChecks().countNoCarrier(due) == 0 {
		named <- false
	} else {
		go func() {
			_, err := s.maySeeVMs(ctx, answerLimit)
			named <- err == nil
		}()
	}
	health := s.health.get(s.examine)
	if <-named {
		return &found[api.Health]{health.whole}, nil
	}
	return &found[api.Health]{health.nameless}, nil
}

func (s *server) examine() findings {
	members, _ := s.cfg.Node.Roster()
	roll := make(chan []api.ControlHealth)
	go func() { roll <- s.callRoll(members.Controls.Counted()) }()
	c := s.census.get(s.takeCensus)

	facts := diagnosis.Cluster{Controls: <-roll, Reflectors: []api.ReflectorHealth{}, Hosts: s.withVMs(c), Now: c.now, Soon: c.soon}
	for _, member := range members.Reflectors.Counted() {
		reflector := c.reflector(member, facts.Controls, s.name)
		reflector.Program = describeRelease(s.fleet.reflectorRelease(member.ID).Release)
		facts.Reflectors = append(facts.Reflectors, reflector)
	}
	for _, member := range slices.Concat(members.Controls, members.Reflectors) {
		if member.State == roster.Joining {
			facts.Joining = append(facts.Joining, member.Name)
		}
	}
	facts.Status = s.status()
	facts.MissingPorts = s.namePorts(s.fleet.unwired(), c.due)
	lost, never := s.fleet.selfChecks().noCarrier()
	facts.LostCarrier = s.namePorts(lost, c.due)
	facts.NoCarrierYet = s.namePorts(never, c.due)
	facts.AwaitsConsent = s.store.AwaitsConsent()
	facts.Level = s.machine.level()
	facts.Hostless = s.hostless.lasting(hostsDialWithin, time.Now())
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
		hears := func(s api.ControlHealth) bool { return slices.Contains(s.Reflectors, member.Name) }
		if slices.ContainsFunc(controls, hears) && !slices.ContainsFunc(controls, func(s api.ControlHealth) bool { return s.Name == self && hears(s) }) {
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
func (s *server) withVMs(c census) []diagnosis.Host {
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
	s.machine.read(func(state *intent.State) { placements = state.Placements() })
	for _, p := range placements {
		if h := counted[p.Host]; h != nil {
			h.VMs++
		}
	}
	return hosts
}
