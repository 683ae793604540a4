package fleet

import (
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Bug 1902.
func TestATunnelThatFailsBetweenSomeHostsIsInTheMetrics(t *testing.T) {
	var page monitor.Page
	SelfChecks{
		1: {Pairs: wire.PairFaults{Unreached: []route.HostID{2, 3}}},
		2: {Pairs: wire.PairFaults{Unreached: []route.HostID{1}, OnlySmall: []route.HostID{3}}},
	}.WriteMetrics(&page, 0)
	for _, want := range []string{`{fault="hosts_cut_apart"} 3`, `{fault="large_packets_lost"} 1`} {
		if !strings.Contains(string(page), "\nperch_tunnel_paths_failing"+want+"\n") {
			t.Errorf("no sample ends in %s:\n%s", want, page)
		}
	}
}
