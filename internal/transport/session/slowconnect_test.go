package session

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/internal/transport/redial"
)

// A distantMember answers each attempt after a round trip, and counts the connections that are open.
type distantMember struct {
	roundTrip time.Duration
	open      atomic.Int32
}

type countedConn struct {
	net.Conn
	open *atomic.Int32
}

func (c countedConn) Close() error {
	c.open.Add(-1)
	return nil
}

func (m *distantMember) connect(ctx context.Context, timeout time.Duration, sent func()) (net.Conn, error) {
	sent()
	select {
	case <-time.After(m.roundTrip):
		m.open.Add(1)
		return countedConn{open: &m.open}, nil
	case <-time.After(timeout):
		return nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Bug 1226.
func TestDialsGetThroughALongRoundTripAndStillFailSoon(t *testing.T) {
	for roundTrip, dials := range map[time.Duration]int{time.Millisecond: 1, 600 * time.Millisecond: 2, 1200 * time.Millisecond: 3, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			member := &distantMember{roundTrip: roundTrip}
			to := destination{address: roundTrip.String()}
			succeeded := 0
			for n := 1; n <= 10 && succeeded == 0; n++ {
				began := time.Now()
				conn, err := connectOrClaim(t.Context(), to, member.connect)
				if err == nil {
					succeeded = n
					conn.Close()
				} else if outcomeOf(err) != redial.Unreachable || !timedOut(err) || time.Since(began) != redial.ConnectTimeout {
					t.Errorf("at %v, dial %d fails after %v: %v", roundTrip, n, time.Since(began), err)
				}
			}
			if conn, err := connectOrClaim(t.Context(), to, member.connect); err == nil { // if it fails, nobody claims its connection
				conn.Close()
			}
			time.Sleep(slowConnectTimeout + unclaimedLife + time.Second)
			_, goesOn := overdue.Load(to)
			if succeeded != dials || member.open.Load() != 0 || goesOn {
				t.Errorf("at %v, dial %d succeeds, %d connections are left, and an attempt goes on: %v", roundTrip, succeeded, member.open.Load(), goesOn)
			}
		})
	}
}
