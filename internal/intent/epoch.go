package intent

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/route"
)

// LostHosts is how many host ids each epoch skips, for hosts that joined in the
// lost history and still have good certificates. It cannot skip all that there
// might be, as every host indexes arrays by these ids.
const LostHosts = 1024

// Epoch returns the epoch that the state is in.
func (s *State) Epoch() route.Epoch { return s.Seq().Epoch() }

// BeginEpoch makes this state the successor of one that went further and was
// lost. Every VM and marker gets a seq above any that was issued, so it wins
// over whatever the hosts have. With no history left, they all take a snapshot.
// It does nothing unless the epoch is a later one.
func (s *State) BeginEpoch(epoch route.Epoch) {
	if epoch <= s.Epoch() {
		return
	}
	var seq route.Seq
	seq, s.lastTenant = epoch.Start()
	s.lastHost = min(s.lastHost+LostHosts*route.HostID(epoch-s.Epoch()), route.MaxHost)
	for _, v := range slices.Collect(all(s.vms)) {
		seq++
		v.Seq = seq
		s.vms.ReplaceOrInsert(v)
	}
	markers := slices.Collect(all(s.markerQueue))
	s.markerQueue.Clear(false)
	for _, m := range markers {
		seq++
		m.seq = seq
		s.addMarker(s.tenantByID[m.key.Tenant()], m)
	}
	s.history = queue[entry]{first: uint64(seq) + 1, next: uint64(seq) + 1}
	s.receipts = New().receipts
}

// SkipHosts passes over more host ids than an epoch does by itself.
func (s *State) SkipHosts(n uint32) {
	s.lastHost = route.HostID(min(uint64(s.lastHost)+uint64(n), uint64(route.MaxHost)))
}

// EndTokens revokes a backup's invitations, which may have been used since, and
// with all set its other tokens too. It returns the names of those still good.
func (s *State) EndTokens(all bool, now time.Time) (good []string) {
	s.author = author{theServer, instantOf(now).time()}
	s.revoke("", func(t *Token) bool { return all || t.Role == api.Invited })
	for _, t := range s.keyring.tokens {
		if t.Good(now) {
			good = append(good, t.Name)
		}
	}
	return good
}

// WithoutPast returns the snapshot less what a new epoch would drop, which can be most of it.
func (snap Snapshot) WithoutPast() *Snapshot {
	snap.receipts = queue[receipt]{}
	snap.history = queue[entry]{first: snap.history.next, next: snap.history.next}
	return &snap
}
