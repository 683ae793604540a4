package intent

import (
	"cmp"
	"fmt"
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
	ports []lostPort // in order
	rules []lostRules
	epoch route.Epoch // in which they were noted
}

type lostPort struct {
	port  route.Port
	rules int // an index of lostPorts.rules
}

type lostRules struct {
	body string // as in route.PortRules
	// lostGroups are those that the body names and the backup lacks, in order of id.
	lostGroups []lostGroup
}

// A lostGroup stands for the group of its name that has been made since the restore.
type lostGroup struct {
	id   route.SetID
	name route.NameDigest
}

// noGroup is named by no rule.
const noGroup = route.MaxSet + 1

// formerID returns the id that a group which has been made again had.
func (l lostRules) formerID(g *groupSet) route.SetID {
	for _, lost := range l.lostGroups {
		if lost.name == g.Name() {
			return lost.id
		}
	}
	return noGroup
}

// NoteLostPorts tells a state that has just been restored what the reflectors know of the VMs.
// For each port the first word counts, and last of all what an earlier restore has noted.
func (s *State) NoteLostPorts(heard []route.PortRules) {
	if s.level < level.L12 {
		return
	}
	lost := lostPorts{epoch: s.Epoch()}
	noted, indexes := map[route.Port]bool{}, map[string]int{}
	note := func(ports []route.Port, rules lostRules) {
		key := fmt.Sprint(rules.lostGroups) + rules.body
		for _, port := range ports {
			if noted[port] {
				continue
			}
			noted[port] = true
			if _, listed := indexes[key]; !listed {
				indexes[key] = len(lost.rules)
				lost.rules = append(lost.rules, rules)
			}
			lost.ports = append(lost.ports, lostPort{port, indexes[key]})
		}
	}
	for _, h := range heard {
		free := slices.DeleteFunc(slices.Clone(h.Ports), func(port route.Port) bool { return s.ports.inUse[port] != 0 })
		note(append(free, h.Named...), s.lostRulesOf(h))
	}
	for i, ports := range s.stillLostPorts() {
		note(ports, s.lostPorts.rules[i])
	}
	slices.SortFunc(lost.ports, func(a, b lostPort) int { return cmp.Compare(a.port, b.port) })
	s.lostPorts = lost
}

// stillLostPorts returns, for each of lostPorts.rules, the ports whose VMs are not back.
func (s *State) stillLostPorts() [][]route.Port {
	if len(s.lostPorts.ports) == 0 {
		return nil
	}
	isBack := map[route.Port]bool{}
	for v := range all(s.vms) {
		if v.Started.Epoch() >= s.lostPorts.epoch {
			isBack[v.Port] = true
		}
	}
	ports := make([][]route.Port, len(s.lostPorts.rules))
	for _, p := range s.lostPorts.ports {
		if !isBack[p.port] {
			ports[p.rules] = append(ports[p.rules], p.port)
		}
	}
	return ports
}

func (s *State) lostRulesOf(heard route.PortRules) lostRules {
	if heard.Body == "" {
		return lostRules{}
	}
	var lost []lostGroup
	for r := range heard.Group().Rules() {
		if peer := s.groups.withID(heard.Tenant, r.Group); r.Group != 0 && (peer == nil || peer.name == "") {
			lost = append(lost, lostGroup{r.Group, heard.Peers[r.Group]})
		}
	}
	slices.SortFunc(lost, func(a, b lostGroup) int { return cmp.Compare(a.id, b.id) })
	return lostRules{heard.Body, slices.Compact(lost)}
}

// rulesOf returns the rules that a port had, if a reflector knew them.
func (l lostPorts) rulesOf(port route.Port) (_ lostRules, known bool) {
	i, known := slices.BinarySearchFunc(l.ports, port, func(p lostPort, port route.Port) int { return cmp.Compare(p.port, port) })
	if !known {
		return lostRules{}, false
	}
	return l.rules[l.ports[i].rules], true
}

// mayHaveLostSuccessor reports whether a VM is one of the backup's, whose port a lost VM has taken over.
// If no reflector knew the port, that is assumed of a VM in a group.
func (s *State) mayHaveLostSuccessor(v vm) bool {
	if _, known := s.lostPorts.rulesOf(v.Port); known {
		return v.Started.Epoch() < s.lostPorts.epoch
	}
	return s.level >= level.L12 && v.Groups != 0 && cmp.Or(v.Started, route.Seq(v.Port)).Epoch() < s.Epoch()
}

// checkNoMoreOpen is for a start that names a port, and whose groups exist.
//
// Nobody knows the rules of a port that an override has lost, or that was parked, or if every reflector had restarted.
// Such a VM must then be in some group, if its tenant has any, unless its own host starts it: 'perch libvirt' does so only if it knows the groups.
func (s *State) checkNoMoreOpen(t *tenant, port route.Port, op Op) *api.Problem {
	last, isRetired := s.ports.retired.Get(retiredPort{port: port})
	hasBeenBack := isRetired && !last.awaitsLostVM
	if s.level < level.L12 || port == 0 || hasBeenBack {
		return nil
	}
	const onPurpose = "To open it on purpose, start it in a group with no rules, and then change its groups"
	lost, known := s.lostPorts.rulesOf(port)
	isFromEarlierEpoch := route.Seq(port).Epoch() < s.Epoch()
	switch {
	case !known && isFromEarlierEpoch && op.Groups.IsZero() && t.security.groups > 0 && op.Ticket.Port == 0:
		return conflict(api.CodeMoreOpen, "the VM with the port %s may have been in security groups before the restore or the override: name its groups. %s", op.Port, onPurpose)
	case lost.body == "":
		return nil
	}
	had := slices.Collect(route.PortRules{Body: lost.body}.Group().Rules())
	if op.Groups.IsZero() && !policy.CoverAll(had, allowAll) {
		return conflict(api.CodeMoreOpen, "the VM with the port %s was in security groups before the restore: make those again if they were lost, and name them. %s", op.Port, onPurpose)
	}
	for _, name := range sortedGroups(op.Op) {
		g, _ := s.groupAt(t, name, 0)
		for r := range g.Rules() {
			if peer := s.groups.withID(t.ID, r.Group); peer != nil && peer.since.Epoch() == s.Epoch() {
				r.Group = lost.formerID(peer)
			}
			if !policy.AnyCovers(had, r) {
				return conflict(api.CodeMoreOpen, "group %s has a rule %v that the VM with the port %s did not have before the restore: repeat the changes of groups since the backup, and name the groups that it had. %s",
					name, r.Direction, op.Port, onPurpose)
			}
		}
	}
	return nil
}

func (c *coder) lostPorts(l *lostPorts) {
	if !c.since(level.L12, len(l.rules) > 0) {
		return
	}
	number(c, &l.epoch)
	list(c, &l.rules, func(c *coder, r *lostRules) {
		text(c, &r.body)
		list(c, &r.lostGroups, func(c *coder, g *lostGroup) {
			number(c, &g.id)
			number(c, &g.name)
		})
	})
	list(c, &l.ports, func(c *coder, p *lostPort) {
		number(c, &p.port)
		number(c, &p.rules)
		c.require(p.rules >= 0 && p.rules < len(l.rules))
	})
}
