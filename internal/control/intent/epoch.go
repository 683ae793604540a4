package intent

import (
	"slices"

	"github.com/google/btree"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Epoch returns the epoch that the state is in.
func (s *State) Epoch() route.Epoch { return s.Seq().Epoch() }

// BeginEpoch makes this state the successor of one that went further and was
// lost. Every VM and marker gets a seq above any that was issued, so it wins
// over whatever the hosts have. With no history left, they all take a snapshot.
// It does nothing unless the epoch is a later one.
func (s *State) BeginEpoch(epoch route.Epoch) {
	if next := s.NextEpoch(epoch); next != nil {
		next.Prepare()
		s.Begin(next)
	}
}

// A NextEpoch is BeginEpoch in steps, of which the longest needs no access to the state. The state must not change in between.
type NextEpoch struct {
	start route.Seq
	vms   *btree.BTreeG[vm]
}

// NextEpoch is the first step. It returns nil unless the epoch is a later one.
func (s *State) NextEpoch(epoch route.Epoch) *NextEpoch {
	if epoch <= s.Epoch() {
		return nil
	}
	start, _ := epoch.Start()
	return &NextEpoch{start, s.vms.Clone()}
}

// Prepare gives the VMs their new seqs, in a copy. That takes about a second for a million.
func (next *NextEpoch) Prepare() {
	seq := next.start
	for v := range all(next.vms.Clone()) {
		seq++
		v.Seq = seq
		v.placed.inherited = v.placed.at != 0
		next.vms.ReplaceOrInsert(v)
	}
}

// BeginRestoredEpoch is BeginEpoch for a restore. An override that no reflector has seen may have
// begun the same epoch, so this passes over the seqs and ids with which that would have started.
func (s *State) BeginRestoredEpoch(epoch route.Epoch) {
	if epoch <= s.Epoch() {
		return
	}
	seq, tenant := epoch.RestoredStart()
	next := &NextEpoch{seq, s.vms.Clone()}
	next.Prepare()
	s.Begin(next)
	if s.level == level.L11 {
		s.markEpochEnds()
	}
	s.tenantIDs.note(tenant)
	s.SkipHosts(s.lostHosts())
}

// Begin is the last step of BeginEpoch.
func (s *State) Begin(next *NextEpoch) {
	seq := next.start
	epoch := seq.Epoch()
	s.epochEnds = append(s.knownEpochEnds(), s.lastSharedSeq())
	s.tenantIDs.used = nil
	s.SkipHosts(s.lostHosts() * uint32(epoch-s.Epoch()))
	s.branches = route.Branches{{ID: s.branchOfEpoch(epoch), After: seq - 1}}
	s.forgetAbsence()
	s.sums = nil
	s.oldSums = oldSums{}
	s.lost, s.edits = route.Checkpoint{}, 0
	s.vms = next.vms
	seq += route.Seq(s.vms.Len())
	waiting := map[route.Key]bool{}
	for p := range all(s.unconfirmed) {
		waiting[p.Key] = true
	}
	for v := range all(s.vms) {
		if waiting[v.Key] {
			s.unconfirmed.ReplaceOrInsert(v.Placement)
		}
	}
	for _, p := range slices.Collect(all(s.unconfirmed)) {
		if p.Seq.Epoch() < epoch { // a stop
			seq++
			p.Seq = seq
			s.unconfirmed.ReplaceOrInsert(p)
		}
	}
	markers := slices.Collect(all(s.markerQueue))
	s.markerQueue.Clear(false)
	for _, m := range markers {
		seq++
		m.seq = seq
		s.addMarker(s.tenantByID[m.key.Tenant()], m)
	}
	s.history = queue[entry]{first: uint64(seq) + 1, next: uint64(seq) + 1}
	s.bulkReleases = 0
	s.ports.beginEpoch()
	s.beats = nil // so the idempotency keys, which stay, age afresh
	s.revision = uint64(epoch) << revisionBits
	s.lastKey = max(s.lastKey, uint64(epoch)<<48) // above any number that the lost history gave a key
}

// lostHosts returns how many host ids to skip beyond those that a lost history is known
// to have issued. A large fleet grows by whole pods, so it skips a tenth of its size.
func (s *State) lostHosts() uint32 {
	if s.level < level.L11 {
		return route.LostHosts
	}
	return max(route.LostHosts, uint32(len(s.hostByName)/10))
}

// reservedSeqs, at the end of each epoch, are kept for stops, removals and releases. No state holds enough to use them up.
const reservedSeqs = 1 << 30

// SeqsLeft returns how many more changes this epoch has room for.
func (s *State) SeqsLeft() uint64 {
	start, _ := (s.Epoch() + 1).Start()
	return uint64(start - min(s.Seq()+reservedSeqs, start))
}

// checkSeqsLeft refuses an op that could carry the seq into the next epoch. Hosts would take that for a restore.
func (s *State) checkSeqsLeft(verb api.Verb) *api.Problem {
	removes := verb == api.Stop || verb == api.DeletePrefix || verb == api.DeleteDHCP || verb == api.DeleteGroup || verb == api.DeleteHost || verb == api.DeleteTenant
	if removes || s.level < level.L11 || s.SeqsLeft() > 0 {
		return nil
	}
	return conflict(api.CodeFull, "this epoch's seqs are used up, so only stops and removals are taken: begin a new epoch with a backup and a restore")
}

// SkipHosts passes over more host ids than an epoch does by itself.
func (s *State) SkipHosts(n uint32) {
	s.hostIDs.skipTo(uint64(s.hostIDs.last) + uint64(n))
}

// MostHostsToSkip keeps SkipHosts out of the upper half of the ids, which is reached only by counting up.
func (s *State) MostHostsToSkip() uint32 {
	return uint32(route.MaxHost/2 - min(s.hostIDs.last, route.MaxHost/2))
}

// WithoutPast returns the snapshot less what a restore does without, which can be most of it.
func (snap Snapshot) WithoutPast() *Snapshot {
	snap.receipts = nil
	snap.retiredPorts = newPorts().retired
	snap.sums = nil
	snap.oldSums = oldSums{}
	snap.history = queue[entry]{first: snap.history.next, next: snap.history.next}
	return &snap
}
