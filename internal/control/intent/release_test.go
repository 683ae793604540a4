package intent

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func move(vm, host int) api.Op {
	op := start(vm, host)
	op.Verb = api.Move
	return op
}

func stop(vm int) api.Op { return api.Op{Verb: api.Stop, Tenant: "blue", VM: fmt.Sprint("vm-", vm)} }

// last does some ops, and returns the last change as the confirmation of a host.
func last(t *testing.T, s *State, by route.HostID, ops ...api.Op) route.Placement {
	t.Helper()
	for _, op := range ops {
		if err := do(s, op).Err(); err != nil {
			t.Fatal(err)
		}
	}
	changes, _ := s.Since(s.Seq()-1, 1)
	return route.Placement{Key: changes[0].Key, Seq: changes[0].Seq, Host: by}
}

// settledAt says that one host has come so far, and the others to the end.
func settledAt(host route.HostID, seq route.Seq) Settled {
	return func(h route.HostID) route.Seq {
		if h == host {
			return seq
		}
		return route.MaxSeq
	}
}

var allSettled = settledAt(0, 0)

// releasable returns all that a leader would release, an hour later.
func releasable(s *State, settled Settled) []route.Placement {
	return append(s.Confirmations(settled, 9), s.DueMarkers(route.MaxSeq, settled, 9)...)
}

func wantReleasable(t *testing.T, s *State, settled Settled, want ...route.Placement) {
	t.Helper()
	if got := releasable(s, settled); !slices.Equal(got, want) {
		t.Errorf("a leader would release %v, want %v", got, want)
	}
}

// covering has each way in which an address of host 1's block comes to need that host's confirmation.
var covering = map[string][]api.Op{
	"a stop at home":        {start(1, 1), stop(1)},
	"a return home":         {start(1, 1), move(1, 2), move(1, 1)},
	"a stop away from home": {start(1, 1), move(1, 2), stop(1)},
}

func TestOnlyTheBlocksHostUncoversIt(t *testing.T) {
	for name, ops := range covering {
		t.Run(name, func(t *testing.T) {
			s := cluster(2, "10.0.0.0/16")
			p := last(t, s, 1, ops...)
			wantReleasable(t, s, settledAt(1, p.Seq-1))
			wantReleasable(t, s, settledAt(1, p.Seq), p)
			wantReleasable(t, s, settledAt(2, 0), p)

			s.Apply(Command{Release: []route.Placement{{Key: p.Key, Seq: p.Seq, Host: 2}, {Key: p.Key, Seq: p.Seq - 1, Host: 1}}})
			wantReleasable(t, s, allSettled, p)
			s.Apply(Command{Release: []route.Placement{p, p}})
			wantReleasable(t, s, allSettled)
		})
	}
}

func TestAConfirmationFromAnEarlierEpochReleasesNothing(t *testing.T) {
	for name, ops := range covering {
		t.Run(name, func(t *testing.T) {
			s := cluster(2, "10.0.0.0/16")
			old := last(t, s, 1, ops...)
			s.BeginEpoch(1)
			s.Apply(Command{Release: []route.Placement{old}})
			wantReleasable(t, s, settledAt(1, old.Seq+1000)) // by the history that was lost
			wantReleasable(t, s, allSettled, route.Placement{Key: old.Key, Seq: s.Seq(), Host: 1})
		})
	}
}

func TestTombstonesAreDueByAgeAndOldestFirst(t *testing.T) {
	s := cluster(2, "10.0.0.0/16")
	first := last(t, s, 1, start(1, 1), start(2, 1), move(1, 2), move(2, 2), stop(2))
	do(s, stop(1))
	for _, c := range []struct {
		through     route.Seq
		limit, want int
	}{{first.Seq - 1, 9, 0}, {first.Seq, 9, 1}, {first.Seq + 1, 9, 2}, {route.MaxSeq, 1, 1}} {
		due := s.DueMarkers(c.through, allSettled, c.limit)
		if len(due) != c.want || c.want > 0 && due[0] != first {
			t.Errorf("%+v: got %v", c, due)
		}
	}
}

func TestAStartAtAnUnconfirmedAddressMustBeConfirmedToo(t *testing.T) {
	for confirmed, want := range map[bool]route.Effect{false: route.Remove, true: route.NoEffect} {
		s := cluster(2, "10.0.0.0/16")
		again := start(2, 1)
		again.Address = do(s, start(1, 1)).VM.Address.String()
		stopped := last(t, s, 1, stop(1))
		if confirmed {
			s.Apply(Command{Release: []route.Placement{stopped}})
		}
		do(s, again)
		s.Apply(Command{Release: []route.Placement{stopped}}) // late
		changes, _ := s.Since(stopped.Seq, 9)
		if changes[0].Effect != want || (len(releasable(s, allSettled)) == 0) != confirmed {
			t.Errorf("confirmed=%v: effect %d, and %v to release", confirmed, changes[0].Effect, releasable(s, allSettled))
		}
	}
}

// The other order would uncover the block for as long as a table is between the two changes.
func TestARemovalComesBeforeTheReleaseOfItsUnconfirmedStops(t *testing.T) {
	for _, removal := range []api.Op{{Verb: api.DeleteHost, Host: "host-1"}, {Verb: api.DeleteTenant, Tenant: "blue"}} {
		s := cluster(2, "10.0.0.0/16")
		orphan := last(t, s, 1, start(1, 1), stop(1))
		other := last(t, s, 2, api.Op{Verb: api.PutTenant, Tenant: "red", CIDR: "10.0.0.0/16"},
			api.Op{Verb: api.Start, Tenant: "red", VM: "a", Host: "host-2"}, api.Op{Verb: api.Stop, Tenant: "red", VM: "a"})
		do(s, removal)
		changes, _ := s.Since(other.Seq, 9)
		if len(changes) != 2 || changes[0].Key != 0 || changes[1].Key != orphan.Key || changes[1].Effect != route.Remove {
			t.Errorf("%s gives %v", removal.Verb, changes)
		}
		wantReleasable(t, s, allSettled, other)
	}
}

func TestABlocksNextOwnerMustConfirmItsTombstones(t *testing.T) {
	s := cluster(2, "10.0.0.0/16")
	p := last(t, s, 0, covering["a stop away from home"]...)
	do(s, api.Op{Verb: api.DeleteHost, Host: "host-1"})
	wantReleasable(t, s, func(route.HostID) route.Seq { return 0 }, p) // there is no block to uncover
	do(s, putHost(3))
	s.Apply(Command{Release: []route.Placement{p}}) // proposed before that host joined
	p.Host = 3
	wantReleasable(t, s, settledAt(3, 0))
	wantReleasable(t, s, allSettled, p)
}
