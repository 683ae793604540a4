package admission

import (
	"context"
	"fmt"
	"testing"

	"github.com/kestrel-mobile/perch/internal/control/intent"
)

func TestWithNoSeatOnlyHeavyTenantsOfABusyLogAreRefused(t *testing.T) {
	g := New()
	write := func(tenant string) (proposed bool, err error) {
		ops := by(tenant, 1)
		if err := g.Admit(t.Context(), ops); err != nil {
			t.Fatal(err)
		}
		_, err = g.Commit(t.Context(), ops, func(context.Context, []intent.Op) (intent.Reply, error) {
			proposed = true
			return intent.Reply{}, nil
		})
		return proposed, err
	}
	for range seats {
		g.seats <- struct{}{}
	}
	if _, err := write("blue"); err != nil {
		t.Errorf("with a log that is idle, as in an election: %v", err)
	}

	for i := range 4 {
		g.add(by(fmt.Sprint("t", i), 50*assuredRate), load{recent: 1})
	}
	if _, err := write("blue"); err != nil {
		t.Errorf("a light tenant: %v", err)
	}
	if proposed, err := write("t0"); proposed || err != ErrNoSeat {
		t.Errorf("a heavy tenant got %v, and its write was proposed: %v", err, proposed)
	}
	<-g.seats
	if _, err := write("t0"); err != nil {
		t.Errorf("with a seat free: %v", err)
	}
	if g.total.pending != 0 || len(g.seats) != seats-1 {
		t.Errorf("%d ops are still pending, and %d seats taken", g.total.pending, len(g.seats))
	}
}

// Bug 54. Such a log saves less than the assured rate, and may save nothing for a second.
func TestAFloodNeedsSeatsHoweverSlowItHasMadeTheLog(t *testing.T) {
	g := New()
	for range assuredRate {
		ops := by("red", 1)
		if err := g.Admit(t.Context(), ops); err != nil {
			t.Fatal(err)
		}
		g.done(ops)
	}
	timesOut := func(context.Context, []intent.Op) (intent.Reply, error) {
		return intent.Reply{}, context.DeadlineExceeded
	}
	g.timed(timesOut)(t.Context(), by("red", 1))
	if !g.needsSeat("red") || !g.outage.since.IsZero() {
		t.Errorf("a write needs a seat: %v; an outage began at %v", g.needsSeat("red"), g.outage.since)
	}
}
