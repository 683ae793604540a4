package health

import (
	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/diagnosis"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file says which release runs where. Control servers answer a roll call.
// Reflectors name their own release, and each host's, once a session.

// TooOld returns what keeps the cluster from being raised to a level, as phrases that name nodes.
// Every member must be heard from. A host or an edge that is away does not count: it is refused until it is upgraded.
//
// undecided says that the only obstacles are hosts that have no session, and are not yet known to be away.
func (ch *Checker) TooOld(target level.Level) (obstacles []string, undecided bool) {
	members, _ := ch.node.Roster()
	var nodes, silent []diagnosis.NodeRelease
	for _, c := range ch.callRoll(members.Controls) {
		nodes = append(nodes, diagnosis.NodeRelease{Name: c.Name, Program: c.Program})
	}
	for _, r := range members.Reflectors {
		nodes = append(nodes, currentRelease(r.Name, ch.fleet.ReflectorRelease(r.ID)))
	}
	for _, pod := range ch.Pods() {
		for _, edge := range pod.Edges {
			if edge.State == api.Up {
				nodes = append(nodes, diagnosis.NodeRelease{Name: edge.Name, Program: edge.Program})
			}
		}
	}
	for _, h := range ch.machine.Registrations() {
		switch release, away := ch.fleet.HostRelease(route.HostID(h.ID)); {
		case release.Connected:
			nodes = append(nodes, currentRelease(h.Name, release))
		case !away:
			silent = append(silent, currentRelease(h.Name, release))
		}
	}
	undecided = len(silent) > 0 && len(diagnosis.CannotFollow(nodes, target)) == 0
	return diagnosis.CannotFollow(append(nodes, silent...), target), undecided
}

// currentRelease does not go by memory, since a node may have been taken back while it was away.
func currentRelease(name string, last publisher.NodeRelease) diagnosis.NodeRelease {
	if !last.Connected {
		return diagnosis.NodeRelease{Name: name}
	}
	return diagnosis.NodeRelease{Name: name, Program: fleet.DescribeRelease(last.Release)}
}

// AddReleases fills in the release that each member runs.
func (ch *Checker) AddReleases(members []api.Member) []api.Member {
	controls := map[string]api.Program{}
	for _, c := range ch.rollCall.get(ch.callAllControls) {
		controls[c.Name] = c.Program
	}
	for i, m := range members {
		if m.Role == string(pki.Control) {
			members[i].Program = controls[m.Name]
		} else {
			members[i].Program = fleet.DescribeRelease(ch.fleet.ReflectorRelease(m.ID).Release)
		}
	}
	return members
}

func (ch *Checker) callAllControls() []api.ControlHealth {
	members, _ := ch.node.Roster()
	return ch.callRoll(members.Controls)
}
