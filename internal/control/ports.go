package control

import (
	"context"
	"iter"
	"net/http"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/diagnosis"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has the VMs whose ports have not appeared. For them, to converge
// takes more than routes.

// namePorts returns the ports of the placements that hosts have listed, as far as those are theirs and no later than a seq.
func (s *server) namePorts(byHost map[route.HostID][]route.Seq, due route.Seq) (missing []diagnosis.MissingPort) {
	if len(byHost) == 0 {
		return nil
	}
	var all iter.Seq2[string, route.VM]
	s.machine.read(func(state *intent.State) { all = state.Placements() })
	var names []string
	var vms []route.VM
	for name, vm := range all {
		if _, listed := slices.BinarySearch(byHost[vm.Host], vm.Seq); listed && vm.Seq <= due {
			names, vms = append(names, name), append(vms, vm)
		}
	}
	s.machine.read(func(state *intent.State) {
		for i, vm := range vms {
			_, tenant := state.TenantByID(vm.Key.Tenant())
			missing = append(missing, diagnosis.MissingPort{Tenant: tenant, VM: names[i], Port: state.PortMask.Flip(vm.Port).Name(), Host: state.HostName(vm.Host)})
		}
	})
	return missing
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

// placementOf returns a start or a move as the hosts know it. The answer to a repeat
// can have the seq of an earlier epoch, and the VM has had a new one since.
func placementOf(answer api.VM, state *intent.State) route.Placement {
	seq := route.Seq(answer.Seq)
	if seq.Epoch() < state.Epoch() {
		if now, problem := state.VM(answer.Tenant, answer.Name); problem == nil && now.Port == answer.Port && now.Host == answer.Host {
			seq = route.Seq(now.Seq)
		}
	}
	return route.Placement{Seq: seq, Host: state.HostID(answer.Host)}
}

// countUnwired is how many VMs placed up to a seq have no port, by the hosts' word alone.
func (f *fleet) countUnwired(due route.Seq) int { return countDue(f.unwired(), due) }

func countDue(byHost map[route.HostID][]route.Seq, due route.Seq) (n int) {
	for _, seqs := range byHost {
		older, _ := slices.BinarySearch(seqs, due+1)
		n += older
	}
	return n
}

// awaitPorts is for starts and moves whose seqs have converged. It reports whether
// their ports were wired too, their routes everywhere, and their hosts known to
// all as up, before ctx ended. No host may still take packets from where the VMs have left.
func (f *fleet) awaitPorts(ctx context.Context, placed []route.Placement, left ...route.Placement) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.overtime++
	defer func() { f.overtime-- }()
	for {
		for len(placed) > 0 && f.tally.Arrived(placed[0].Host, placed[0].Seq) && f.tally.KnownUp(placed[0].Host, placed[0].Seq) {
			placed = placed[1:]
		}
		for len(left) > 0 && f.tally.Departed(left[0].Host, left[0].Seq) {
			left = left[1:]
		}
		done := len(placed) == 0 && len(left) == 0
		if done || ctx.Err() != nil {
			return done
		}
		advanced := f.advanced.wait()
		f.mu.Unlock()
		select {
		case <-advanced:
		case <-ctx.Done():
		}
		f.mu.Lock()
	}
}
