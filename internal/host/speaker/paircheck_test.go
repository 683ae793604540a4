package speaker

import (
	"reflect"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestFaultsTowardsSomeHostsAreFoundAndALossyLinkIsNone(t *testing.T) {
	fleet := newChecker(6)
	c, rounds := NewPairCheck(fleet.table, fleet.random), 0
	round := func(passes func(AddressedPing) bool) (wire.PairFaults, int) {
		rounds++
		found, pings := c.Round()
		for _, ping := range pings {
			if passes(ping) {
				c.Take(&ping.Ping)
			}
		}
		return found, len(pings)
	}
	broken := func(p AddressedPing) bool { return p.To > 4 || p.To == 3 && !p.Large || p.To == 4 && rounds%5 == 0 }
	for range 60 {
		round(broken)
	}
	for range 2 * watchRounds {
		if found, _ := round(broken); !reflect.DeepEqual(found, wire.PairFaults{Unreached: []route.HostID{2}, OnlySmall: []route.HostID{3}}) {
			t.Fatalf("round %d found %+v", rounds, found)
		}
	}
	mended := func(AddressedPing) bool { return true }
	round(mended)
	if found, pings := round(mended); !reflect.DeepEqual(found, wire.PairFaults{}) || pings != 1 {
		t.Errorf("after the repair it found %+v, and sent %d pings", found, pings)
	}
}
