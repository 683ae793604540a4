package intent

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func copyOf(s *State) *State { return must(Restore(bytes.NewReader(written(s.Snapshot())))) }

// afterOutage returns a copy of a state, once its servers have started at some time.
func afterOutage(s *State, at time.Time) *State {
	s = copyOf(s)
	s.Apply(Command{At: at, Branch: &NewBranch{ID: uint64(at.UnixNano()), SkipIDs: true}})
	return copyOf(s)
}

// issueTenantIDs creates and deletes tenants, and fails if one gets an id in issued.
func issueTenantIDs(t *testing.T, s *State, count int, issued map[uint32]bool) {
	t.Helper()
	for range count {
		id := do(s, api.Op{Verb: api.PutTenant, Tenant: "red", CIDR: "10.0.0.0/24"}).Tenant.ID
		do(s, api.Op{Verb: api.DeleteTenant, Tenant: "red"})
		if issued[id] || id == 0 || id > uint32(s.Epoch().LastTenant()) {
			t.Fatalf("the tenant id %d was issued twice, or is not of this epoch", id)
		}
		issued[id] = true
	}
}

func TestAStateThatWentBackIssuesNoTenantIDAgain(t *testing.T) {
	snapshot := cluster(1, "10.0.0.0/16")
	now := time.Now().Add(time.Hour)
	lost := map[uint32]bool{1: true}
	issueTenantIDs(t, copyOf(snapshot), 65_000, lost)
	for range 400 { // over three laps of the clock's places
		now = now.Add(10_007 * time.Millisecond)
		next := afterOutage(snapshot, now)
		if id := do(next, api.Op{Verb: api.PutTenant, Tenant: "red", CIDR: "10.0.0.0/24"}).Tenant.ID; lost[id] {
			t.Fatalf("the tenant id %d is one of the lost history", id)
		}
	}
	for range 100 { // each of these is lost in turn
		now = now.Add(4 * time.Second)
		issueTenantIDs(t, afterOutage(snapshot, now), 300, lost)
	}
}

func TestJumpsLoseNoTenantID(t *testing.T) {
	var ids tenantIDs
	issued := map[route.TenantID]bool{}
	for {
		ids.mustJump = len(issued)%5000 == 1
		id, ok := ids.issue(1, instant(len(issued))*7919)
		if !ok {
			break
		}
		if issued[id] || id <= route.Epoch(0).LastTenant()+1 || id > route.Epoch(1).LastTenant() {
			t.Fatalf("the tenant id %d was issued twice, or is not of this epoch", id)
		}
		issued[id] = true
	}
	if len(issued) != 262_143 {
		t.Errorf("only %d ids were issued", len(issued))
	}
}

func TestAClaimHaltsOnlyAStateThatLacksIt(t *testing.T) {
	snapshot := afterOutage(cluster(3, "10.0.0.0/16"), time.Now())
	do(snapshot, start(0, 1))
	early := snapshot.Lineage().Checkpoint
	lost := copyOf(snapshot)
	do(lost, api.Op{Verb: api.PutHost, Host: "host-5000", ID: 5000, Address: "192.0.2.250:4790"})
	claim := lost.Lineage().Checkpoint

	s := afterOutage(snapshot, time.Now().Add(time.Minute))
	for vm := 1; vm < 5; vm++ { // past the claim's seq
		do(s, start(vm, 1))
	}
	s.Apply(Command{Claim: &early})
	if s.Halted() != nil {
		t.Fatal("a change that the state has halted it")
	}
	s.Apply(Command{Claim: &claim})
	s = copyOf(s)
	if err := do(s, start(9, 1)).Err(); api.CodeOf(err) != api.CodeRolledBack {
		t.Fatalf("a write got %v", err)
	}

	s.BeginEpoch(1)
	s.Apply(Command{Claim: &claim})
	if err := do(s, start(9, 1)).Err(); err != nil || s.hostIDs.next() <= 5000 {
		t.Errorf("in the next epoch a write got %v, and the next host id is %d", err, s.hostIDs.next())
	}
	other := copyOf(lost)
	other.BeginEpoch(1)
	if s.Lineage().Contains(other.Lineage().Checkpoint) {
		t.Error("the same epoch, begun from another state, passes for this one")
	}
}

// startIn starts a VM by an entry of the given Raft term, and returns its checkpoint.
func startIn(s *State, term uint64, vm int) route.Checkpoint {
	s.Apply(Command{At: epoch, Term: term, Ops: []Op{{Op: start(vm, 1)}}})
	return s.Lineage().Checkpoint
}

func TestTwoLeadersChangesWithOneSeqAreToldApart(t *testing.T) {
	deposed := afterOutage(cluster(1, "10.0.0.0/16"), epoch)
	shared := startIn(deposed, 2, 0)
	successor := copyOf(deposed)
	unconfirmed := startIn(deposed, 2, 1)
	confirmed := startIn(successor, 3, 2)
	if unconfirmed.Seq != confirmed.Seq || confirmed.Seq == shared.Seq {
		t.Fatalf("the seqs are %d, %d and %d", shared.Seq, unconfirmed.Seq, confirmed.Seq)
	}
	if deposed.Lineage().Contains(confirmed) || successor.Lineage().Contains(unconfirmed) {
		t.Error("one leader's change passes for the other's")
	}

	// However many elections follow the rollback, the list stays short and gives the same answers.
	deposed.Apply(Command{Term: 2000, Branch: &NewBranch{ID: 9}})
	held := []route.Checkpoint{shared, unconfirmed}
	for n := range 500 {
		held = append(held, startIn(deposed, uint64(2001+n), 3+n))
	}
	own := copyOf(deposed).Lineage()
	if len(own.Branches) > 20 {
		t.Errorf("the list has %d branches", len(own.Branches))
	}
	for _, c := range held {
		if !own.Contains(c) {
			t.Fatalf("%+v would halt the history that it is from", c)
		}
	}
	if own.Contains(confirmed) {
		t.Error("the lost change is no longer missed")
	}
}

func TestChangesThatTakeNoSeqAreInTheCheckpoint(t *testing.T) {
	for name, cmd := range map[string]Command{
		"a token":  {Token: new(creation("new", "secret", api.Grant{Role: api.Reader}))},
		"a member": {Members: true},
		"a limit":  {Ops: []Op{{Op: api.Op{Verb: api.SetHostLimit, MaxVMs: 5}}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := cluster(1, "10.0.0.0/16")
			snapshot := copyOf(s)
			viaLog(s, cmd)
			held := s.Lineage().Checkpoint
			if s.Seq() != snapshot.Seq() {
				t.Error("it took a seq")
			}
			for _, grown := range []bool{false, true} {
				back := afterOutage(snapshot, time.Now())
				if grown { // as far as the lost history, in every count
					viaLog(back, cmd)
				}
				if viaLog(back, Command{Claim: &held}); back.Halted() == nil {
					t.Errorf("a history without it has not halted (grown since: %v)", grown)
				}
			}
			s = afterOutage(s, time.Now())
			if viaLog(s, Command{Claim: &held}); s.Halted() != nil {
				t.Error("the history that has it has halted")
			}
		})
	}
}

// Bug 131. Servers that are resumed with their memory begin no branch, and may keep their term.
func TestAHostShowsALostChangeThoughTheSameLeaderHasPassedIt(t *testing.T) {
	lost := afterOutage(cluster(1, "10.0.0.0/16"), time.Now())
	resumed := copyOf(lost)
	do(lost, api.Op{Verb: api.PutTenant, Tenant: "precious", CIDR: "10.0.0.0/24"})
	do(resumed, api.Op{Verb: api.PutTenant, Tenant: "another", CIDR: "10.0.0.0/24"})
	held := lost.Lineage().Checkpoint
	if viaLog(resumed, Command{Claim: &held}); resumed.Halted() == nil {
		t.Error("a history without the host's last change has not halted")
	}
}

// What is left of bug 131: the sums are not kept for ever.
func TestAHostShowsALostChangeHoweverFarTheSameLeaderHasPassedIt(t *testing.T) {
	lost := afterOutage(cluster(1, "10.0.0.0/16"), time.Now())
	resumed := copyOf(lost)
	do(lost, api.Op{Verb: api.PutTenant, Tenant: "precious", CIDR: "10.0.0.0/24"})
	held := lost.Lineage().Checkpoint
	do(resumed, api.Op{Verb: api.PutTenant, Tenant: "another", CIDR: "10.0.0.0/24"})
	for range route.KeptSums - 1 {
		resumed.Apply(Command{Members: true})
	}
	if copyOf(resumed).Lineage().Contains(held) {
		t.Error("the oldest sum is not kept")
	}
	resumed.Apply(Command{Members: true})
	knownbug.Expect(t, knownbug.Bug{ID: "131", Failure: "has not halted"}, func() error {
		if viaLog(resumed, Command{Claim: &held}); resumed.Halted() == nil {
			return errors.New("a history without the host's last change has not halted")
		}
		return nil
	})
}
