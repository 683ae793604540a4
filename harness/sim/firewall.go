package sim

import (
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A firewall is the part of a kernel that has its ports' security groups. The real mirror gives it its steps.
// Every VM's port is on every host, so only Perch keeps a port from being wired.
type firewall struct {
	newest map[route.TenantID]mirror.GroupSets
	ports  map[mirror.Wiring]guardedPort
	// reached is the furthest that each port has been in its VM's history, in any life of the agent.
	reached map[route.Port]int

	mirror *mirror.Mirror // the agent's
	told   int            // the mirror knows so many of the world's ports
}

type guardedPort struct {
	groups route.Groups
	sets   mirror.GroupSets
}

func newFirewall() *firewall {
	return &firewall{newest: map[route.TenantID]mirror.GroupSets{}, ports: map[mirror.Wiring]guardedPort{}, reached: map[route.Port]int{}}
}

// readFirewall gives an agent that starts a mirror of what the last one left.
func (h *host) readFirewall() {
	f, state := h.kernel.firewall, mirror.NewState()
	for w, port := range f.ports {
		state.Tenants[w.Tenant] = true
		state.Wirings[w] = true
		if port.groups != 0 {
			state.PortGroups[w] = port.groups
		}
	}
	for id, sets := range f.newest {
		if len(sets) > 0 {
			state.WithGroups[id] = true
		}
	}
	for _, port := range h.groups.ports {
		state.Ports[port] = true
	}
	f.told = len(h.groups.ports)
	f.mirror = mirror.New(h.table)
	f.mirror.Adopt(state, h.now)
}

// planFirewall is the first half of a round of the agent's. The second half does the steps, and returns the ports that are then wired.
func (h *host) planFirewall(checkpoint *speaker.Checkpoint) (apply func() map[route.Port]bool) {
	f := h.kernel.firewall
	for ; f.told < len(h.groups.ports); f.told++ {
		f.mirror.SetPort(h.groups.ports[f.told], true)
	}
	f.mirror.SetLevel(h.speaker.Level())
	steps := f.mirror.Plan(h.now)
	h.speaker.HoldBack(checkpoint, f.mirror.Enforced())
	return func() map[route.Port]bool {
		for _, s := range steps {
			f.do(s)
		}
		h.checkRules()
		h.kernel.again = h.kernel.again || f.mirror.Unfinished()
		return f.mirror.Wired()
	}
}

func (f *firewall) do(s mirror.Step) {
	_, wired := f.ports[s.Wiring]
	switch {
	case s.Op == mirror.SetGroupSets:
		f.newest[s.Tenant] = maps.Clone(*s.GroupSets)
	case s.Op == mirror.Wire, s.Op == mirror.Regroup && wired:
		f.ports[s.Wiring] = guardedPort{s.Groups, f.newest[s.Wiring.Tenant]}
	case s.Op == mirror.Unwire:
		delete(f.ports, s.Wiring)
	}
}

// rights returns what a port lets in.
func (p guardedPort) rights() rights {
	set := p.sets[p.groups.Set()]
	rules := set.Rules
	for _, part := range set.Parts {
		rules = slices.Concat(rules, part.Rules)
	}
	var services []int
	for _, r := range rules {
		services = append(services, int(r.Ports.First))
	}
	return rightsOf(p.groups.Set() == 0, p.groups.Untracked(), services)
}
