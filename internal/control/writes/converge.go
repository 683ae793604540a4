package writes

import (
	"context"
	"net/http"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// AwaitResults is wait=converged. It gives 202 to each saved op that has not
// converged when ctx ends, and returns the status of the whole.
func (w *Writer) AwaitResults(ctx context.Context, ops []api.Op, reply intent.Reply) (status int) {
	status = http.StatusOK
	isSaved := func(r api.Result) bool { return r.Problem == nil }
	if !slices.ContainsFunc(reply.Results, isSaved) || w.AwaitConverged(ctx, ops, reply) {
		return status
	}
	for i, r := range reply.Results { // ctx has ended, so these do not wait
		if isSaved(r) && !w.AwaitConverged(ctx, ops[i:i+1], intent.Reply{Seq: reply.Seq, Results: reply.Results[i : i+1]}) {
			reply.Results[i].Status = http.StatusAccepted
			status = http.StatusAccepted
		}
	}
	unwired := w.fleet.Unwired()
	checks := w.fleet.SelfChecks()
	w.machine.Read(func(state *intent.State) {
		markMissingPorts(reply.Results, state, unwired)
		markFaults(reply.Results, state, checks)
	})
	return status
}

// AwaitConverged waits until saved ops have taken effect on every host that is up. It returns false if ctx ends first.
func (w *Writer) AwaitConverged(ctx context.Context, ops []api.Op, reply intent.Reply) bool {
	if w.isLeftBehind(ctx, reply.Seq) {
		if converged, err := w.awaitAtLeader(ctx, ops, reply); err == nil {
			return converged
		}
	}
	return w.awaitHere(ctx, ops, reply)
}

func (w *Writer) awaitHere(ctx context.Context, ops []api.Op, reply intent.Reply) bool {
	// A server that has just started can pass a write on before it knows of any host.
	if !w.machine.Await(ctx, reply.Seq) {
		return false
	}
	return w.fleet.Await(ctx, reply.Seq) && w.awaitPorts(ctx, ops, reply.Results, w.hostsLeft(reply.Results)) &&
		w.awaitPrefixHosts(ctx, reply.Results) && w.awaitGroupHosts(ctx, ops, reply.Results)
}

// hostsLeft returns the hosts that may still have an old copy of a changed VM, once all that are up have the changes.
func (w *Writer) hostsLeft(results []api.Result) []route.Placement {
	var changes []route.Seq
	for _, r := range results {
		if r.VM != nil {
			changes = append(changes, route.Seq(r.VM.Seq))
		}
	}
	absent := w.fleet.NewlyAbsent()
	var latest, earlier func() []route.Placement
	w.machine.Read(func(state *intent.State) {
		latest = state.HostsLeft(changes)
		earlier = state.MissedDepartures(changes, absent)
	})
	return append(latest(), earlier()...)
}

// awaitPorts is Fleet.AwaitPorts for the starts and moves among some ops. A VM that gets a new seq on the same host is waited for afresh.
func (w *Writer) awaitPorts(ctx context.Context, ops []api.Op, results []api.Result, left []route.Placement) bool {
	placements := func() (placed []route.Placement) {
		w.machine.Read(func(state *intent.State) {
			for i, r := range results {
				if r.VM != nil && (ops[i].Verb == api.Start || ops[i].Verb == api.Move) {
					placed = append(placed, placementOf(r.VM.VM, state))
				}
			}
		})
		return placed
	}
	for placed := placements(); w.fleet.AwaitPorts(ctx, placed, left...); {
		now := placements()
		if slices.Equal(now, placed) {
			return true
		}
		placed = now
	}
	return false
}

// awaitGroupHosts waits for the headless hosts that still enforce what the ops have replaced. It returns false if ctx ends first.
func (w *Writer) awaitGroupHosts(ctx context.Context, ops []api.Op, results []api.Result) bool {
	var search func() []route.Placement
	w.machine.Read(func(state *intent.State) { search = state.GroupHosts(ops, results) })
	return w.fleet.AwaitUnlessDown(ctx, search())
}

// awaitPrefixHosts waits for the absent hosts that still get a changed prefix's packets. It returns false if ctx ends first.
func (w *Writer) awaitPrefixHosts(ctx context.Context, results []api.Result) bool {
	for _, r := range results {
		var needed []route.Placement
		w.machine.Read(func(state *intent.State) { needed = state.PrefixHosts(r) }) // for each by itself, so that no write waits long
		if !w.fleet.AwaitUnlessDown(ctx, needed) {
			return false
		}
	}
	return true
}

// placementOf returns a start or a move as its host now knows it. A change of groups, a move to the
// same host or a new epoch gives the VM a new seq, and the host then speaks only of that.
func placementOf(answer api.VM, state *intent.State) route.Placement {
	seq := route.Seq(answer.Seq)
	if now, problem := state.VM(answer.Tenant, answer.Name); problem == nil && now.Port == answer.Port && now.Host == answer.Host {
		seq = route.Seq(now.Seq)
	}
	return route.Placement{Seq: seq, Host: state.HostID(answer.Host)}
}

// markMissingPorts marks the starts and moves that have not converged, and whose hosts say that they have no port for the VM.
func markMissingPorts(results []api.Result, state *intent.State, unwired map[route.HostID][]route.Seq) {
	for _, r := range results {
		if r.VM != nil && r.Status != http.StatusOK {
			placed := placementOf(r.VM.VM, state)
			_, r.VM.PortMissing = slices.BinarySearch(unwired[placed.Host], placed.Seq)
		}
	}
}

// markFaults adds its host's findings to each start or move that has not converged.
func markFaults(results []api.Result, state *intent.State, checks fleet.SelfChecks) {
	for _, r := range results {
		if r.VM != nil && r.Status != http.StatusOK {
			placed := placementOf(r.VM.VM, state)
			check := checks[placed.Host]
			r.VM.HostFault = check.Fault.String()
			if len(check.Pairs.Unreached) > 0 {
				r.VM.HostFault = api.HostsCutApart
			}
			_, r.VM.NoCarrier = slices.BinarySearch(check.LostCarrier, placed.Seq)
		}
	}
}
