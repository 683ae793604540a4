package intent

import (
	"cmp"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A restore loses the VMs that have started since its backup, and a start that names the port brings one back.
// The rule that this file keeps: that start is refused if the VM's groups would allow a packet which they did not allow then.

// lostPorts has the rules that lost VMs had. It is part of the header, so snapshots share it: nothing in it is changed in place.
type lostPorts struct {
	ports  []lostPort // in order
	bodies []string   // as in route.PortRules, with lostGroup for each group that was lost too
}

type lostPort struct {
	port route.Port
	body int // an index of bodies
}

// lostGroup stands in a rule for a group that the backup lacks. Reflectors know no names, so any group that has been made since the restore may be that one.
const lostGroup = route.MaxSet

// NoteLostPorts tells a state that has just been restored what the reflectors know of the VMs.
// For each port the first word counts, and last of all what an earlier restore has noted.
func (s *State) NoteLostPorts(heard []route.PortRules) {
	if s.level < level.L12 {
		return
	}
	var lost lostPorts
	noted, indexes := map[route.Port]bool{}, map[string]int{}
	note := func(port route.Port, body string) {
		if noted[port] || s.ports.inUse[port] != 0 {
			return
		}
		noted[port] = true
		if _, listed := indexes[body]; !listed {
			indexes[body] = len(lost.bodies)
			lost.bodies = append(lost.bodies, body)
		}
		lost.ports = append(lost.ports, lostPort{port, indexes[body]})
	}
	for _, h := range heard {
		body := s.withLostGroups(h)
		for _, port := range h.Ports {
			note(port, body)
		}
	}
	for _, p := range s.lostPorts.ports {
		note(p.port, s.lostPorts.bodies[p.body])
	}
	slices.SortFunc(lost.ports, func(a, b lostPort) int { return cmp.Compare(a.port, b.port) })
	s.lostPorts = lost
}

func (s *State) withLostGroups(heard route.PortRules) (body string) {
	if heard.Body == "" {
		return ""
	}
	rules := slices.Collect(heard.Group().Rules())
	for i, r := range rules {
		if peer := s.groups.withID(heard.Tenant, r.Group); r.Group != 0 && (peer == nil || peer.name == "") {
			rules[i].Group = lostGroup
		}
	}
	return route.NewGroup(0, 0, rules).Body
}

// bodyOf returns the rules that a port had, if a reflector knew them.
func (l lostPorts) bodyOf(port route.Port) (body string, known bool) {
	i, known := slices.BinarySearchFunc(l.ports, port, func(p lostPort, port route.Port) int { return cmp.Compare(p.port, port) })
	if !known {
		return "", false
	}
	return l.bodies[l.ports[i].body], true
}

// checkNoMoreOpen is for a start that names a port, and whose groups exist.
//
// Nobody knows the rules of a port that an override has lost, or that was parked, or if every reflector had restarted.
// Such a VM must then be in some group, if its tenant has any, unless its own host starts it: 'perch libvirt' does so only if it knows the groups.
func (s *State) checkNoMoreOpen(t *tenant, port route.Port, op Op) *api.Problem {
	if s.level < level.L12 || port == 0 || s.ports.retired.Has(retiredPort{port: port}) { // a retired port has been back since
		return nil
	}
	const onPurpose = "To open it on purpose, start it in a group with no rules, and then change its groups"
	body, known := s.lostPorts.bodyOf(port)
	isFromEarlierEpoch := route.Seq(port).Epoch() < s.Epoch()
	switch {
	case !known && isFromEarlierEpoch && op.Groups.IsZero() && t.security.groups > 0 && op.Ticket.Port == 0:
		return conflict(api.CodeMoreOpen, "the VM with the port %s may have been in security groups before the restore or the override: name its groups. %s", op.Port, onPurpose)
	case body == "":
		return nil
	}
	had := slices.Collect(route.PortRules{Body: body}.Group().Rules())
	if op.Groups.IsZero() && !(s.allows(t, had, route.Rule{Direction: route.In}) && s.allows(t, had, route.Rule{Direction: route.Out})) {
		return conflict(api.CodeMoreOpen, "the VM with the port %s was in security groups before the restore: make those again if they were lost, and name them. %s", op.Port, onPurpose)
	}
	for _, name := range sortedGroups(op.Op) {
		g, _ := s.groupAt(t, name, 0)
		for r := range g.Rules() {
			if !s.allows(t, had, r) {
				return conflict(api.CodeMoreOpen, "group %s has a rule %v that the VM with the port %s did not have before the restore: repeat the changes of groups since the backup, and name the groups that it had. %s",
					name, r.Direction, op.Port, onPurpose)
			}
		}
	}
	return nil
}

// allows reports whether one of a lost port's rules covers another rule.
func (s *State) allows(t *tenant, had []route.Rule, r route.Rule) bool {
	peer := s.groups.withID(t.ID, r.Group)
	peerIsNew := peer != nil && peer.since.Epoch() == s.Epoch()
	return slices.ContainsFunc(had, func(old route.Rule) bool {
		if old.Group == lostGroup && peerIsNew {
			old.Group = r.Group
		}
		return policy.Covers(old, r)
	})
}

func (c *coder) lostPorts(l *lostPorts) {
	if !c.since(level.L12, len(l.bodies) > 0) {
		return
	}
	list(c, &l.bodies, text)
	list(c, &l.ports, func(c *coder, p *lostPort) {
		number(c, &p.port)
		number(c, &p.body)
		c.require(p.body >= 0 && p.body < len(l.bodies))
	})
}
