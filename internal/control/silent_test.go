package control

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet/fleettest"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestAStartOnAHostThatHasGoneSilentWaitsForTheVerdict(t *testing.T) {
	t.Parallel()
	r, from := newRig(t, 0), new(fleettest.Reflector)
	from.Join(r.fleet)
	from.Send(fleettest.Verdicts(1, 2))
	from.Send(fleettest.Settled(3, 1, 2))
	from.Send(fleettest.Silent(1))

	answer := make(chan error, 1)
	go func() {
		_, err := r.client.Start(t.Context(), "blue", "web", "host-1")
		answer <- err
	}()
	for waiting := 0; waiting == 0 && len(answer) == 0; time.Sleep(time.Millisecond) {
		waiting = r.fleet.SilentHostsAwaited()
	}
	from.Send(fleettest.Verdicts(2))
	if err := <-answer; api.CodeOf(err) != api.CodeHostDown {
		t.Errorf("the start was not refused: its error is %v", err)
	}
}

func TestATraceCallsNoHostDownWhileNoneIsHeard(t *testing.T) {
	t.Parallel()
	r, from := newRig(t, 0), new(fleettest.Reflector)
	must(r.client.PutHost(t.Context(), "host-3", 3, "127.0.0.1:8")) // its probes stay on this machine
	vm := must(r.client.Start(t.Context(), "blue", "web", "host-1"))
	from.Join(r.fleet)
	for want, up := range map[string][]route.HostID{"host_down": {2}, "host_unheard": nil} {
		from.Send(fleettest.Verdicts(up...))
		trace := must(r.client.Trace(t.Context(), "blue", vm.Address.String(), "host-3"))
		down := slices.ContainsFunc(trace.Problems, func(f api.Finding) bool { return f.Code == "host_down" })
		if len(trace.Problems) == 0 || trace.Problems[0].Code != want || down != (up != nil) || trace.Intent.HostDown != down {
			t.Errorf("with hosts %v up, the trace has %+v, and finds %+v", up, trace.Intent, trace.Problems)
		}
	}
}
