package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/diagnosis"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/control/tally"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// This file says which release runs where. Control servers answer a roll call.
// Reflectors name their own release, and each host's, once a session.

// tooOld returns what keeps the cluster from being raised to a level, as phrases that name nodes.
// Every member must be heard from. A host that is away does not count: it is refused until it is upgraded.
//
// undecided says that the only obstacles are hosts that have no session, and are not yet known to be away.
func (s *server) tooOld(target level.Level) (obstacles []string, undecided bool) {
	members, _ := s.cfg.Node.Roster()
	var nodes, silent []diagnosis.NodeRelease
	for _, c := range s.callRoll(members.Controls) {
		nodes = append(nodes, diagnosis.NodeRelease{Name: c.Name, Program: c.Program})
	}
	for _, r := range members.Reflectors {
		nodes = append(nodes, currentRelease(r.Name, s.fleet.reflectorRelease(r.ID)))
	}
	for _, h := range s.registrations() {
		switch release, away := s.fleet.hostRelease(route.HostID(h.ID)); {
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
	return diagnosis.NodeRelease{Name: name, Program: describeRelease(last.Release)}
}

func describeRelease(r wire.Release) api.Program {
	return api.Program{Version: r.Version, HighestLevel: int(r.Highest)}
}

// addReleases completes a list of members.
func (s *server) addReleases(members []api.Member) []api.Member {
	controls := map[string]api.Program{}
	for _, c := range s.rollCall.get(s.callAllControls) {
		controls[c.Name] = c.Program
	}
	for i, m := range members {
		if m.Role == string(pki.Control) {
			members[i].Program = controls[m.Name]
		} else {
			members[i].Program = describeRelease(s.fleet.reflectorRelease(m.ID).Release)
		}
	}
	return members
}

func (s *server) callAllControls() []api.ControlHealth {
	members, _ := s.cfg.Node.Roster()
	return s.callRoll(members.Controls)
}

func (f *fleet) reflectorRelease(id uint32) publisher.NodeRelease {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.publisher.ReflectorRelease(id)
}

// hostRelease also says whether the host is known to be away. It is not while the reflectors
// have only just started, or hear no host at all: a whole fleet must not be shut out by that.
func (f *fleet) hostRelease(id route.HostID) (release publisher.NodeRelease, away bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	last := f.publisher.HostRelease(id)
	state := f.tally.State(id)
	return last, !last.Connected && (state == tally.Down || state == tally.Headless)
}

// hostsByRelease counts the hosts that have a session.
func (f *fleet) hostsByRelease() map[wire.Release]int {
	f.mu.Lock()
	defer f.mu.Unlock()
	counts := map[wire.Release]int{}
	for _, id := range f.tally.Registered() {
		if release := f.publisher.HostRelease(id); release.Connected {
			counts[release.Release]++
		}
	}
	return counts
}

func (s *server) writeReleaseMetrics(p *monitor.Page) {
	p.ClusterLevel(s.machine.level())
	counts := s.fleet.hostsByRelease()
	p.Family("perch_hosts_by_release", "gauge", "Hosts that have a session with a reflector, by the release that they run.")
	for _, r := range slices.SortedFunc(maps.Keys(counts), func(a, b wire.Release) int { return cmp.Compare(a.Version, b.Version) }) {
		p.Sample(fmt.Sprintf(`perch_hosts_by_release{version=%q,highest_level="%d"}`, r.Version, r.Highest), float64(counts[r]))
	}
}
