package control

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet/fleettest"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A forwardingLog is that of a server whose disk is full: the leader applies its writes, and it applies none.
type forwardingLog struct {
	*memoryLog // the leader's
	leader     *rig
}

func (l forwardingLog) AwaitAtLeader(ctx context.Context, what []byte) (bool, error) {
	return l.leader.writer.AwaitForPeer(ctx, what), nil
}

// leaderAndFullServer returns two servers that begin with the same state. The second applies nothing more.
func leaderAndFullServer(t *testing.T) (leader, full *rig) {
	leader, full = newRig(t, time.Hour), newRig(t, time.Hour)
	for _, r := range []*rig{leader, full} {
		must(r.log.Propose(t.Context(), intent.Command{At: time.Now(), Raise: level.Highest}.Encode()))
	}
	return leader, full
}

// forward sends a request to a server that passes it on to the leader.
func (r *rig) forward(leader *rig, line, body string) int {
	via := &rig{TB: r.TB, server: &server{cfg: r.cfg, machine: r.machine, fleet: r.fleet, admission: r.admission, series: r.series, budget: r.budget}}
	via.useLog(forwardingLog{leader.log, leader})
	return via.curl(line, body).Code
}

// Bug 1230. The full server has never heard of the prefix, or of its members.
func TestAServerThatIsBehindMisleadsNoHeadlessHost(t *testing.T) {
	t.Parallel()
	leader, full := leaderAndFullServer(t)
	must(leader.client.Start(t.Context(), "blue", "a", "host-2"))
	must(leader.client.Start(t.Context(), "blue", "b", "host-2"))
	const put = "PUT /v1/tenants/blue/prefixes/p"
	if w := leader.curl(put, `{"cidr": "100.64.0.0/24", "via": ["a", "b"]}`); w.Code != http.StatusOK {
		t.Fatal(w.Body)
	}
	report := fleettest.Verdicts(1)
	report.Headless.Add(2)
	full.reflector(0).Send(report)
	full.eventually("host-2 is headless", func(s api.Status) bool { return s.Hosts.Headless == 1 })

	if status := full.forward(leader, put, `{"cidr": "100.64.0.0/24", "via": ["a"]}`); status != http.StatusConflict {
		t.Errorf("to take out one of its two VMs gets %d", status)
	}
	if status := full.forward(leader, put, `{"cidr": "100.64.0.0/24", "via": []}`); status != http.StatusOK {
		t.Errorf("to take out both gets %d", status)
	}
}

// Bug 1231.
func TestAWaitThroughAServerThatIsBehindEndsWhenTheChangeHasConverged(t *testing.T) {
	t.Parallel()
	leader, full := leaderAndFullServer(t)
	vm := must(leader.client.Start(t.Context(), "blue", "web", "host-1"))
	reflector := leader.reflector(0)
	reflector.Send(fleettest.Verdicts(1, 2))
	const move = "POST /v1/tenants/blue/vms/web/move?wait=converged"
	if status := full.forward(leader, move, `{"host": "host-2"}`); status != http.StatusAccepted {
		t.Errorf("a move that no host has gets %d", status)
	}
	next := route.Seq(vm.Seq) + 2
	go func() {
		if leader.machine.Await(t.Context(), next) {
			reflector.Send(fleettest.Settled(next, 1, 2))
		}
	}()
	if status := full.forward(leader, move, `{"host": "host-1"}`); status != http.StatusOK {
		t.Errorf("a move that every host has gets %d", status)
	}
}

// Bugs 1463 and 1464.
func TestAServerWithNoVerdictsTakesAnAbsentHostForHeadless(t *testing.T) {
	t.Parallel()
	leader, restarted := leaderAndFullServer(t)
	for _, vm := range []string{"a", "b", "parked"} {
		must(leader.client.Start(t.Context(), "blue", vm, "host-2"))
	}
	must(leader.client.PutPrefix(t.Context(), "blue", "p", "100.64.0.0/24", []string{"a"}, nil))
	must(leader.client.PutPrefix(t.Context(), "blue", "shorter", "100.64.0.0/16", []string{"b", "parked"}, nil))
	absence := route.Absence{Number: 1}
	absence.Hosts.Add(2)
	must(leader.log.Propose(t.Context(), intent.Command{At: time.Now(), Absence: absence}.Encode()))

	const uncoverB = "DELETE /v1/tenants/blue/prefixes/p"
	if status := restarted.forward(leader, uncoverB, ""); status != http.StatusConflict {
		t.Errorf("while the host's state is unknown, the delete gets %d", status)
	}
	report := fleettest.Verdicts(1)
	report.Unreachable.Add(2)
	restarted.reflector(0).Send(report)
	restarted.eventually("host-2 is down", func(s api.Status) bool { return s.Hosts.Down == 1 })
	if status := restarted.forward(leader, uncoverB, ""); status != http.StatusOK {
		t.Errorf("once the host is down, the delete gets %d", status)
	}

	must(leader.client.Do(t.Context(), api.Op{Verb: api.Park, Tenant: "blue", VM: "parked"}))
	stopped := must(leader.client.Do(t.Context(), api.Op{Verb: api.Stop, Tenant: "blue", VM: "parked"}))
	leader.machine.Read(func(state *intent.State) {
		if needed := state.PrefixHosts(stopped); len(needed) != 1 || needed[0].Host != 2 {
			t.Errorf("the wait for a parked member's stop needs %v", needed)
		}
	})
}
