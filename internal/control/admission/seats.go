package admission

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// Hosts can take more changes than a server can take single requests. A server
// that falls behind does not see it by counting those under way, for most then
// wait in front of it: in sockets, and in their clients. What it can see is that
// writes take longer. So only so many are in the log at a time, which is plenty
// while each takes milliseconds, and one that waits long for a seat is refused.
// Fast or distant servers and large fleets have more: see extraSeats.
const (
	seats    = 256
	seatWait = holdTicks * TickEvery
	// seatDelay is how long writes may take in the log before a server that saves many runs out of seats.
	seatDelay = 200 * time.Millisecond
)

// ErrNoSeat refuses a write that never entered the log.
var ErrNoSeat = errors.New("no seat came free in time")

// flooded reports whether writes are a second ahead of the assured rate. A server that
// lacks processors saves less than that, and so also counts what it is asked to save.
func (g *Gate) flooded() bool { return max(g.excess, g.offered) >= float64(g.window.assured) }

// needsSeat spares the tenants that write less than most, and everyone while there is
// no flood: a queue then means an election or a slow disk. The same goes for an outage of this server, which
// can end later than that of the others.
func (g *Gate) needsSeat(tenant string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.flooded() && g.heavy(tenant) && g.outage.length(time.Now()) == 0
}

// extraSeats returns how many seats there are beyond the usual ones. Their number grows with the
// assured rate, and by what a job has in flight between the servers, which loads no processor.
//
// There are also at least as many seats as the server has lately saved single writes in seatDelay (Little's law).
// With a fixed number, a higher rate would be refused at a shorter delay: 9,000 a second at 28 ms.
func (g *Gate) extraSeats() int {
	bySize := seats*(g.window.assured-assuredRate)/assuredRate + g.jobInFlight()
	return max(bySize, int(g.singlesSaved*seatDelay.Seconds())-seats)
}

func (g *Gate) noteSingleSaved() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.singlesSaved++
}

func (g *Gate) takeExtraSeat() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	free := g.extraSeatsTaken < g.extraSeats()
	if free {
		g.extraSeatsTaken++
	}
	return free
}

func (g *Gate) leaveExtraSeat() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.extraSeatsTaken--
}

// seated has a single op wait for a seat if it needs one, first come, first served.
func (g *Gate) seated(propose Propose) Propose {
	return func(ctx context.Context, ops []intent.Op) (intent.Reply, error) {
		switch {
		case !g.needsSeat(ops[0].Tenant):
		case g.takeExtraSeat():
			defer g.leaveExtraSeat()
		default:
			select {
			case g.seats <- struct{}{}:
				defer func() { <-g.seats }()
			case <-time.After(g.longestSeatWait()):
				return intent.Reply{}, ErrNoSeat
			}
		}
		reply, err := propose(ctx, ops)
		if err == nil {
			g.noteSingleSaved()
		}
		return reply, err
	}
}
