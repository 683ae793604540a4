package intent

import "github.com/kestrel-mobile/perch/internal/protocol/route"

// This file ends what covers a block. It keeps one invariant: a block is uncovered
// for an address only after the block's host has confirmed the change that covers it.
// Until then that host may deliver to a VM that has stopped, or relay to one.

// Settled returns the seq up to which a host is known to have carried out every change.
type Settled func(route.HostID) route.Seq

// Confirmations returns up to limit of the unconfirmed changes that their hosts
// have settled, for Command.Release.
func (s *State) Confirmations(settled Settled, limit int) (confirmed []route.Placement) {
	for p := range all(s.unconfirmed) {
		if len(confirmed) == limit {
			break
		}
		if settled(p.Host) >= p.Seq {
			confirmed = append(confirmed, p)
		}
	}
	return confirmed
}

// DueMarkers returns up to limit of the oldest markers that were made up to a seq,
// and that their blocks' hosts have settled, for Command.Release. Until then that host
// may still run the VM, and the marker has kernels drop what it sends from the address.
func (s *State) DueMarkers(through route.Seq, settled Settled, limit int) (due []route.Placement) {
	for m := range all(s.markerQueue) {
		if len(due) == limit || m.seq > through {
			break
		}
		home := s.home(m.key)
		if home == 0 || settled(home) >= m.seq {
			due = append(due, route.Placement{Key: m.key, Seq: m.seq, Host: home})
		}
	}
	return due
}

// release takes a host's confirmation. It does nothing if the address has changed
// since, or the block has passed to another host.
func (s *State) release(p route.Placement) {
	if waiting, ok := s.unconfirmed.Get(p); ok && waiting == p {
		// This is no change for reflectors: they hear the confirmation themselves.
		s.unconfirmed.Delete(p)
	}
	if m, ok := s.markers.Get(marker{key: p.Key}); ok && m.seq == p.Seq && s.home(p.Key) == p.Host {
		s.releaseMarker(p.Key)
	}
}

// releaseMarker frees the marker's place in every table. The address stays hidden, since its block is an older location.
func (s *State) releaseMarker(key route.Key) {
	s.removeMarker(s.tenantByID[key.Tenant()], key)
	s.vacant.Add(key)
	s.emit(route.Change{Key: key, Effect: route.SetVacant})
}

// releaseUnconfirmed follows the removal of a host or a tenant, after which no
// table has a block for these addresses, and nobody is left to confirm them.
func (s *State) releaseUnconfirmed(orphaned func(route.Placement) bool) {
	var orphans []route.Placement
	for p := range all(s.unconfirmed) {
		if orphaned(p) {
			orphans = append(orphans, p)
		}
	}
	for _, p := range orphans {
		s.unconfirmed.Delete(p)
		s.emitBulkRelease(p.Key)
	}
}

// noteUnconfirmed follows every start, move and stop.
func (s *State) noteUnconfirmed(c route.Change) {
	s.unconfirmed.Delete(route.Placement{Key: c.Key})
	if r, pending := c.Pending(); pending && r.State == route.Marker {
		s.unconfirmed.ReplaceOrInsert(r.Placement())
	}
}

// home returns the host whose block holds an address of a tenant that exists, or zero.
func (s *State) home(key route.Key) route.HostID {
	return s.owners[s.tenantByID[key.Tenant()].Share(key)]
}
