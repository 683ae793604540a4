package admission

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// A server has refused writes for want of a majority. The others resume first, so the
// log is busy with their backlogs while this server's seats are all taken by its own.
func TestTheBacklogOfAnOutageIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New()
		write := func(outcome error) error {
			ops := by("blue", 1)
			g.add(ops, load{pending: 1})
			_, err := g.Commit(t.Context(), ops, func(context.Context, []intent.Op) (intent.Reply, error) { return intent.Reply{}, outcome })
			return err
		}
		errNoMajority := errors.New("no majority")
		if err := write(errNoMajority); err != errNoMajority {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		g.add(by("blue", 2*assuredRate), load{recent: 1})
		g.offered += 2 * assuredRate
		for range seats {
			g.seats <- struct{}{}
		}
		if err := write(nil); err != nil {
			t.Fatalf("the write that ends the outage: %v", err)
		}

		time.AfterFunc(2*seatWait, func() { <-g.seats })
		if err := write(nil); err != nil {
			t.Fatalf("a write just after the outage: %v", err)
		}

		g.seats <- struct{}{}
		for range 2 * maxOutage / TickEvery {
			g.Tick(0, 0)
		}
		g.add(by("blue", 2*assuredRate), load{recent: 1})
		g.offered += 2 * assuredRate
		time.AfterFunc(2*seatWait, func() { <-g.seats })
		if err := write(nil); err != ErrNoSeat {
			t.Errorf("a later flood got %v", err)
		}
	})
}
