package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
)

func TestABacklogQueuesForAWhileWhereAFloodIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const held = 2 * time.Second
		g := New()
		g.ExpectBacklog(held)
		for range seats {
			g.seats <- struct{}{}
		}
		// write needs a seat, which comes free only after twice the usual wait.
		write := func() error {
			g.add(by("blue", 2*assuredRate), load{recent: 1})
			g.offered += 2 * assuredRate
			defer time.AfterFunc(2*seatWait, func() { <-g.seats }).Stop()
			_, err := g.seated(func(context.Context, []intent.Op) (intent.Reply, error) { return intent.Reply{}, nil })(t.Context(), by("blue", 1))
			return err
		}
		if err := write(); err != nil || !g.window.hasRoom(maxCredit+assuredRate) {
			t.Fatalf("the backlog got %v, or has no room in the window", err)
		}

		g.seats <- struct{}{}
		for range 2 * held / TickEvery {
			g.Tick(0, 0)
		}
		if err := write(); err != ErrNoSeat || g.window.hasRoom(maxCredit) {
			t.Errorf("a later flood got %v, or has room in the window", err)
		}
	})
}
