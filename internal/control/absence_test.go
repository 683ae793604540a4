package control

import (
	"bytes"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet/fleettest"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/control/tally"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Each start follows the report at once, so it must wait for the log's decision.
func TestAStartIsRefusedByTheDecisionInTheLog(t *testing.T) {
	t.Parallel()
	r, from := newRig(t, 0), new(fleettest.Reflector)
	must(r.log.Propose(t.Context(), intent.Command{At: time.Now(), Raise: level.Highest}.Encode()))
	from.Join(r.fleet)
	r.fleet.Update(func(p *publisher.Publisher) { p.Tally.Follow(level.Highest, route.Absence{}) })
	anotherHas := func(up ...route.HostID) {
		r.fleet.Update(func(p *publisher.Publisher) {
			p.Tally.TakeView("control-2", tally.View{Up: fleettest.Verdicts(up...).Up}, fleettest.NeverSilent)
		})
	}
	for _, step := range []struct {
		vm   string
		do   func()
		code string
	}{
		{"missing", func() { from.Send(fleettest.Verdicts(2)) }, api.CodeHostDown},
		{"back", func() { from.Send(fleettest.Verdicts(1, 2)) }, ""},
		{"up-elsewhere", func() { anotherHas(1); from.Send(fleettest.Verdicts(2)) }, ""},
		{"up-nowhere", func() { anotherHas() }, api.CodeHostDown},
		{"no-reflector", func() { from.Leave() }, api.CodeHostDown},
	} {
		step.do()
		if _, err := r.client.Start(t.Context(), "blue", step.vm, "host-1"); api.CodeOf(err) != step.code || (err == nil) != (step.code == "") {
			t.Errorf("%s: got %v, want %q", step.vm, err, step.code)
		}
	}
}

func TestAStartDoesNotOvertakeADecisionThatIsOverdue(t *testing.T) {
	t.Parallel()
	r, from := newRig(t, 0), new(fleettest.Reflector)
	must(r.log.Propose(t.Context(), intent.Command{At: time.Now(), Raise: level.Highest}.Encode()))
	from.Join(r.fleet)
	r.fleet.Update(func(p *publisher.Publisher) { p.Tally.Follow(level.Highest, route.Absence{}) })
	r.log.losesDecisions.Store(true)
	from.Send(fleettest.Verdicts(2))
	if _, err := r.client.Start(t.Context(), "blue", "web", "host-1"); api.CodeOf(err) != api.CodeHostDown {
		t.Errorf("ahead of the decision, the start gets %v", err)
	}
}

func TestADecisionOutlastsASnapshotButNotAnEpoch(t *testing.T) {
	state := intent.New()
	state.Apply(intent.Command{At: time.Now(), Raise: level.Highest})
	first := route.Absence{Number: 1, Hosts: fleettest.Verdicts(2).Up}
	for _, a := range []route.Absence{first, {Number: 1}, {Number: 3}} { // the others' proposers have not seen the latest
		state.Apply(must(intent.DecodeCommand(intent.Command{Absence: a}.Encode())))
	}
	var saved bytes.Buffer
	must(state.Snapshot().WriteTo(&saved))
	state = must(intent.Restore(&saved))
	if got := state.History().Absence(); got.Number != 1 || !got.Hosts.Equal(first.Hosts) || state.Lineage().Step() != 0 {
		t.Errorf("the decision is %v, at step %d", got, state.Lineage().Step())
	}
	state.BeginEpoch(1)
	if got := state.History().Absence(); got.Hosts.Len() != 0 {
		t.Errorf("a new epoch begins with %v", got)
	}
}
