package control

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet/fleettest"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestWhoKeepsTheLevelFromRising(t *testing.T) {
	r := newRig(t, time.Hour)
	expect := func(want string) {
		t.Helper()
		r.eventually("the obstacles are: "+want, func(api.Status) bool {
			obstacles, _ := r.health.TooOld(level.Highest)
			return strings.Join(obstacles, "; ") == want
		})
	}
	runs := func(release wire.Release, hosts ...route.HostID) *wire.Report {
		return &wire.Report{Releases: []wire.HostsOfRelease{{Release: release, Hosts: hosts}}}
	}
	expect("this server has no word of the release of reflector-1, host-1, host-2")
	reflector := r.reflector(3)
	expect("this server has no word of the release of host-1, host-2") // they are not known to be away

	reflector.Send(fleettest.Verdicts(1, 2))
	reflector.Send(runs(wire.PreviousRelease, 1, 2))
	expect("release 87a1b11d is too old, and runs on host-1, host-2")
	reflector.Send(runs(wire.OwnRelease("v2"), 1))
	expect("release 87a1b11d is too old, and runs on host-2")
	if host := must(r.client.Host(t.Context(), "host-1")); host.Program != (api.Program{Version: "v2", HighestLevel: int(level.Highest)}) {
		t.Errorf("host-1 runs %+v", host.Program)
	}
	if page := r.curl("GET /metrics", "").Body.String(); !strings.Contains(page, `perch_hosts_by_release{version="87a1b11d",highest_level="11"} 1`) {
		t.Errorf("the metrics do not count the old host:\n%s", page)
	}

	reflector.Send(&wire.Report{Hosts: []wire.HostReport{{Host: 2, Gone: true}}})
	reflector.Send(fleettest.Verdicts(1))
	expect("")

	reflector.Close() // it may come back with the old release
	expect("this server has no word of the release of reflector-1, host-1, host-2")
}
