package control

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet/fleettest"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node/settings"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/store"
)

func TestAnUpgradeIsFinishedOnceEveryNodeCanFollow(t *testing.T) {
	t.Parallel()
	r := newRig(t, time.Hour)
	reflector := r.reflector(3)
	reflector.Send(fleettest.Verdicts(1, 2))
	runs := func(host route.HostID, release wire.Release) {
		reflector.Send(&wire.Report{Releases: []wire.HostsOfRelease{{Release: release, Hosts: []route.HostID{host}}}})
		r.eventually("the server has heard", func(api.Status) bool {
			known, _ := r.fleet.HostRelease(host)
			return known.Release == release
		})
	}
	runs(1, wire.OwnRelease("v2"))
	runs(2, wire.PreviousRelease)
	_, err := r.client.FinishUpgrade(t.Context())
	if api.CodeOf(err) != api.CodeNodeTooOld || !strings.Contains(err.Error(), "host-2") || strings.Contains(err.Error(), "host-1") {
		t.Errorf("with an old host-2, got %v", err)
	}

	runs(2, wire.OwnRelease("v2"))
	if got := r.curl("POST /v1/upgrade/finish", `{"dry_run": true}`); got.Code != http.StatusUnprocessableEntity {
		t.Errorf("a field that means nothing got %d %s", got.Code, got.Body)
	}
	if got := r.curl("POST /v1/upgrade/finish", "", `If-Match: "10"`); got.Code != http.StatusPreconditionFailed {
		t.Errorf("If-Match got %d %s", got.Code, got.Body)
	}
	if got := must(r.client.Version(t.Context())); got != (api.Version{Version: settings.Version(), Level: int(level.L10)}) {
		t.Fatalf("after the refusals the version is %+v", got)
	}
	if got := must(r.client.FinishUpgrade(t.Context())); got != (api.Version{Version: settings.Version(), Level: int(level.Highest)}) || r.machine.Level() != level.Highest {
		t.Fatalf("the finish answered %+v, and left level %d", got, r.machine.Level())
	}

	reflector.Close() // a repeat asks nobody
	if got := r.curl("POST /v1/upgrade/finish", "{}"); got.Code != http.StatusOK {
		t.Errorf("a repeat got %d %s", got.Code, got.Body)
	}
}

// Bug 600.
func TestAFinishWaitsToSeeWhichReleaseAHostReturnsWith(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		returnsWith *wire.Release
		refusal     string
	}{
		"the new release": {new(wire.OwnRelease("v2")), ""},
		"the old release": {&wire.PreviousRelease, "release 87a1b11d is too old, and runs on host-2"},
		"not in time":     {nil, "no word of the release of host-2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, time.Hour)
			reflector := r.reflector(3)
			reflector.Send(fleettest.Verdicts(1, 2))
			reflector.Send(&wire.Report{Releases: []wire.HostsOfRelease{{Release: wire.OwnRelease("v2"), Hosts: []route.HostID{1, 2}}}})
			reflector.Send(&wire.Report{Hosts: []wire.HostReport{{Host: 2, Gone: true}}})
			r.eventually("only host-1 has a session", func(api.Status) bool { return r.fleet.HostsByRelease()[wire.OwnRelease("v2")] == 1 })
			if c.returnsWith != nil {
				back := &wire.Report{Releases: []wire.HostsOfRelease{{Release: *c.returnsWith, Hosts: []route.HostID{2}}}}
				defer time.AfterFunc(200*time.Millisecond, func() { reflector.Send(back) }).Stop()
			}
			got := r.curl("POST /v1/upgrade/finish", "")
			raised := r.machine.Level() == level.Highest
			if raised != (c.refusal == "") || !strings.Contains(got.Body.String(), c.refusal) {
				t.Errorf("got %d %s", got.Code, got.Body)
			}
		})
	}
}

func TestAServerThatIsBehindShowsNoOldLevel(t *testing.T) {
	t.Parallel()
	r := newRigWithNoSockets(t, 0)
	r.log.unheard = [][]byte{intent.Command{At: time.Now(), Raise: level.Highest}.Encode()}
	for i, step := range []struct {
		barrier error
		status  int
	}{{store.ErrNoMajority, http.StatusServiceUnavailable}, {nil, http.StatusOK}, {store.ErrNoMajority, http.StatusOK}} {
		r.log.failAfter(0, step.barrier)
		got := r.curl("GET /v1/version", "")
		if got.Code != step.status || strings.Contains(got.Body.String(), `"level":10`) {
			t.Errorf("step %d got %d %s", i, got.Code, got.Body)
		}
	}
}

func TestABatchWithANewFeatureIsRefusedWholeUntilTheFinish(t *testing.T) {
	t.Parallel()
	r := newRig(t, time.Hour)
	const batch = `{"ops": [
		{"op": "start", "tenant": "blue", "vm": "a", "host": "host-1", "mac": "52:54:00:00:00:01"},
		{"op": "start", "tenant": "blue", "vm": "b", "host": "host-1"}]}`
	proposed := r.log.proposed()
	got := r.curl("POST /v1/batch", batch, "Idempotency-Key: k")
	if got.Code != http.StatusConflict || !strings.Contains(got.Body.String(), "perch upgrade finish") {
		t.Errorf("at level 10 it got %d %s", got.Code, got.Body)
	}
	if r.log.proposed() != proposed {
		t.Error("it reached the log, where a server of the old release would stop at it")
	}

	r.log.mu.Lock() // another server finishes the upgrade, and this one has yet to hear
	r.log.unheard = [][]byte{intent.Command{At: time.Now(), Raise: level.Highest}.Encode()}
	r.log.mu.Unlock()
	got = r.curl("POST /v1/batch", batch, "Idempotency-Key: k")
	if got.Code != http.StatusOK || r.machine.Counts().VMs != 2 {
		t.Errorf("after the finish it got %d %s", got.Code, got.Body)
	}
}
