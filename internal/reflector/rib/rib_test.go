package rib

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func nobodyDown(route.HostID) bool { return false }

// after returns a script that has played some steps, which semicolons separate.
func after(t *testing.T, steps string) *script {
	s := &script{world: newWorld()}
	s.rib = s.ribs[0]
	for step := range strings.SplitSeq(steps, ";") {
		s.play(t, strings.Fields(step))
	}
	return s
}

// startAway extends a RIB with a start at a new address, and returns what would confirm it.
func startAway(r *RIB, host route.HostID, now time.Duration) route.Placement {
	seq := r.Intent() + 1
	p := route.Placement{Key: route.KeyOf(1, uint32(seq)), Seq: seq, Host: host}
	r.Extend(route.Change{Seq: seq, Key: p.Key, To: host, Effect: route.SetException}, now)
	return p
}

func TestPublishSaysWhenToCallAgain(t *testing.T) {
	s := after(t, "start a 2")
	for _, c := range []struct{ patience, since, want time.Duration }{
		{Wait / 5, 0, Wait / 5},
		{Wait / 5, Wait / 5, Wait/5 + Wait/20},
		{2 * Wait, Wait / 2, Wait},
	} {
		if got := s.rib.Publish(nobodyDown, c.patience, s.now+c.since) - s.now; got != c.want {
			t.Errorf("%+v: call again after %v", c, got)
		}
	}
	if s.rib.Publish(nobodyDown, Wait, s.now+Wait) != 0 {
		t.Error("no change waits, and there is a time to call again")
	}
}

func TestABusyFleetDelaysAChangeByASecondAtMost(t *testing.T) {
	const began = time.Minute
	r := New(&wire.Image{}, 0)
	startAway(r, 1, began)
	r.Announce(startAway(r, 2, began), began+time.Second-1)
	r.Publish(nobodyDown, Wait, began+time.Second-1)
	early := r.Cursor()
	r.Publish(nobodyDown, Wait, began+time.Second)
	if early != 0 || r.Cursor() != 2 {
		t.Errorf("the cursor is %d just before a second has passed, and then %d", early, r.Cursor())
	}
}

func TestOnlyAShortQueueIsOvertaken(t *testing.T) {
	for length, want := range map[int]int{overtakeLimit: overtakeLimit - 1, overtakeLimit + 1: 0} {
		r := New(&wire.Image{}, 0)
		startAway(r, 1, time.Minute)
		for range length - 1 {
			r.Announce(startAway(r, 1, time.Minute), time.Minute)
		}
		r.Publish(nobodyDown, 0, time.Minute)
		if got := r.Behind(Position{}); got != want {
			t.Errorf("%d changes overtook in a queue of %d, want %d", got, length, want)
		}
	}
}

func TestHistoryIsBoundedAndReachesItsLimit(t *testing.T) {
	r := New(&wire.Image{}, 0)
	first := startAway(r, 1, 0)
	var last route.Placement
	for range 3 * route.HistoryLimit / 2 {
		last = startAway(r, 1, 0)
		r.Publish(nobodyDown, Wait, time.Minute)
		end := r.End()
		r.Announce(last, 0) // late, so that each is fed out of order too
		if r.Behind(end) != 1 || r.Since(end).Routes.Len() != 1 {
			t.Fatalf("the confirmation of %v is lost", last)
		}
	}
	if len(r.history) > 5*route.HistoryLimit/4 || len(r.strays) > route.HistoryLimit/2 {
		t.Errorf("it keeps %d changes and %d late routes", len(r.history), len(r.strays))
	}
	if !r.Reaches(r.Resume(last.Seq-route.HistoryLimit)) || !r.Reaches(r.Resume(r.oldest)) || r.Reaches(r.Resume(r.oldest-1)) {
		t.Errorf("it resumes from the wrong cursors, with changes after %d of %d", r.oldest, last.Seq)
	}
	for seq, want := range map[route.Seq]bool{r.oldest: false, r.oldest + 1: true, last.Seq: true, last.Seq + 1: false} {
		if c, kept := r.Change(seq); kept != want || kept && c.Seq != seq {
			t.Errorf("change %d is %v, %v", seq, c, kept)
		}
	}
	if r.Announce(first, 0) != Accepted {
		t.Error("a route that is older than the history can no longer be confirmed")
	}
}

func TestAnEmptyHostGetsASnapshot(t *testing.T) {
	if r := after(t, "feed").rib; r.Reaches(r.Resume(0)) || !r.Reaches(r.Resume(1)) || !New(&wire.Image{}, 0).Reaches(Position{}) {
		t.Error("only a host with no table is to get one, and only if there is one")
	}
}

func TestAWrongDigestIsNoticedOnlyWhereTheRightOneIsKnown(t *testing.T) {
	r := after(t, "start a 2; wait 100; feed; move a 3").rib
	for cursor, want := range map[route.Seq]bool{4: false, 5: true, 6: false} {
		if r.Contradicts(cursor, 1) != want {
			t.Errorf("at cursor %d: want %v", cursor, want)
		}
	}
}

func TestWhoOwesWhat(t *testing.T) {
	s := after(t, "start a 2; start b 3; wait 100; feed")
	r := s.rib
	a, b := r.Lookup(s.key(s.addresses[0])), r.Lookup(s.key(s.addresses[1]))
	if owed := r.OwedUpTo(5); len(owed) != 1 || !slices.Equal(owed[2], []route.Route{a}) {
		t.Errorf("owed up to 5: %v", owed)
	}
	if n, hosts := r.Overdue(5); n != 1 || !hosts.Has(2) || !r.Owes(a) {
		t.Errorf("%d routes are overdue, of hosts %v", n, hosts)
	}
	r.Announce(a.Placement(), s.now)
	r.SetUnwired(3, []route.Seq{b.Seq})
	if n, _ := r.Overdue(6); n != 0 || r.Owes(a) || r.Owes(b) {
		t.Error("a route that is announced or excused is still owed")
	}
}

func TestARemovedHostHasNoBlock(t *testing.T) {
	s := after(t, "start b 3")
	key := s.key(s.addresses[0])
	if s.rib.Lookup(key).Host != 1 || s.rib.Changed(3) != 5 {
		t.Fatalf("the block leads to %v, and host 3's list changed at %d", s.rib.Lookup(key), s.rib.Changed(3))
	}
	s.play(t, []string{"remove-host", "1"})
	if s.rib.Lookup(key).Host != 0 || s.rib.Registered(1) || !s.rib.Registered(2) {
		t.Errorf("the block leads to %v", s.rib.Lookup(key))
	}
}
