package relay

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// backup is the set of hosts that this reflector feeds although they have not
// subscribed, because their own reflector has stalled. Hosts take updates from any
// reflector and in any order, so the backup feed needs nobody's agreement: it begins
// and ends with what the peerWatch finds. If the stall lasts the hosts subscribe
// elsewhere, as standby.go describes, and that ends it too.
type backup struct {
	hosts route.HostSet
}

// choose takes this reflector's share of the stalled peers' hosts, and returns those that are new.
// Each host goes to the running reflector that it would itself choose next.
func (b *backup) choose(self uint32, members roster.Roster, stalled, running []*peerSession) (added []route.HostID) {
	var chosen route.HostSet
	for _, p := range stalled {
		for id := range p.fed.All() {
			hasSwitched := slices.ContainsFunc(running, func(other *peerSession) bool { return other.fed.Has(id) })
			if hasSwitched || !isNextChoice(self, id, members, running) {
				continue
			}
			if !b.hosts.Has(id) {
				added = append(added, id)
			}
			chosen.Add(id)
		}
	}
	b.hosts = chosen
	return added
}

// isNextChoice reports whether a host prefers this reflector to every peer that runs.
func isNextChoice(self uint32, host route.HostID, members roster.Roster, running []*peerSession) bool {
	for rank := range members.Reflectors {
		id := members.Reflectors[members.Preference(uint32(host), rank)].ID
		if id == self {
			return true
		}
		if slices.ContainsFunc(running, func(p *peerSession) bool { return p.id == id }) {
			return false
		}
	}
	return false
}

// getsNews reports whether a host is to have assignments and routes as soon as there are any.
func (h *hostSession) getsNews(r *Relay) bool { return h.subscribed || r.backup.hosts.Has(h.id) }

// watchPeers begins and ends backup feeds. A host that is new to one has waited
// already, so it is not made to wait for its turn in the round.
func (r *Relay) watchPeers() {
	r.peerWatch.tick(r.peers, r.now)
	stalled, running := r.peerWatch.classify(r.peers, r.round.delay(), r.now)
	for _, id := range r.backup.choose(r.ID, r.Roster, stalled, running) {
		h := r.host(id)
		if h != nil && !h.subscribed {
			h.sendAssignments(r)
			h.sendBackup(r)
		}
	}
}

// sendBackup sends a host of the backup feed what it may lack. The reflector knows
// the host's cursor only as of its last keepalive, so it assumes that the host has come
// as far as a healthy feed would have brought it. A host that has not ignores the update.
// Backlogs and snapshots are left to the reflector that the host subscribes to.
func (h *hostSession) sendBackup(r *Relay) {
	f := &r.feed
	if !f.warm || !h.greeted || !h.ready || h.withheld(r) || h.link.Backlog() > backlogLimit {
		return
	}
	assumed := max(r.standby.due, h.progress.Cursor)
	if h.position.Cursor < assumed {
		h.position = r.rib.Resume(assumed)
	}
	if h.position.Cursor > f.end.Cursor || !r.rib.Reaches(h.position) || !r.rib.HasNews(h.position) || r.rib.Behind(h.position) > parcel {
		return
	}
	key := updateKey{from: h.position, backup: true}
	u, ok := f.updates[key]
	if !ok {
		m := r.rib.Since(key.from)
		m.Backup = true
		u = encoded{wire.Encode(m), m.Routes.Len()}
		f.updates[key] = u
	}
	h.sendAssignments(r)
	h.link.Queue(u.frame)
	h.position = f.end
	r.Counters.BackupUpdates++
	r.Counters.Fed += uint64(u.routes)
}
