package dataplane

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/kernel"
	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestAGuestsMistakeStandsUntilItsPacketsPass(t *testing.T) {
	var counters forward.Counters
	g := guests{read: func() (kernel.Counters, error) {
		return kernel.Counters{Ports: map[route.Port]forward.Counters{1: counters}}, nil
	}}
	var now time.Duration
	for i, step := range []struct {
		after         time.Duration
		sent, dropped uint64
		want          []wire.GuestDrops
	}{
		{time.Second, 5, 0, nil},
		{time.Second, 5, 2, []wire.GuestDrops{{Count: 2}}},
		{time.Hour, 5, 2, []wire.GuestDrops{{Count: 2}}},
		{time.Second, 6, 3, []wire.GuestDrops{{Count: 3, SentSince: true}}},
		{mistakeMemory, 6, 3, nil},
		{time.Second, 0, 1, []wire.GuestDrops{{Count: 1}}}, // the port has been wired again
	} {
		now += step.after
		counters.Sent = step.sent
		counters.Drops[forward.WrongMAC] = step.dropped
		g.WatchGuests(now)
		if got := g.GuestDrops(1); !slices.Equal(got, step.want) {
			t.Errorf("reading %d shows %+v", i, got)
		}
	}
}
