package control

import (
	"context"
	"iter"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/diagnosis"
	"github.com/kestrel-mobile/perch/internal/intent"
	"github.com/kestrel-mobile/perch/internal/route"
)

// This file has wait=converged, and the VMs for which that takes more than
// routes, since their ports have not appeared.

// converge reports whether saved ops took effect everywhere before ctx ended.
func (s *server) converge(ctx context.Context, ops []api.Op, reply intent.Reply) bool {
	// A server that has just started can pass a write on before it knows of any host.
	if !s.machine.await(ctx, reply.Seq) {
		return false
	}
	var placed []route.Placement
	s.machine.read(func(state *intent.State) {
		for i, r := range reply.Results {
			if r.VM != nil && ops[i].Verb != api.Stop {
				placed = append(placed, route.Placement{Seq: route.Seq(r.VM.Seq), Host: state.HostID(r.VM.Host)})
			}
		}
	})
	return s.fleet.await(ctx, reply.Seq) && s.fleet.awaitPorts(ctx, placed)
}

// missingPorts returns the VMs placed up to a seq whose hosts say that they have no port.
func (s *server) missingPorts(due route.Seq) (missing []diagnosis.MissingPort) {
	unwired := s.fleet.unwired()
	if len(unwired) == 0 {
		return nil
	}
	var all iter.Seq2[string, route.VM]
	s.machine.read(func(state *intent.State) { all = state.Placements() })
	var names []string
	var vms []route.VM
	for name, vm := range all {
		if _, listed := slices.BinarySearch(unwired[vm.Host], vm.Seq); listed && vm.Seq <= due {
			names, vms = append(names, name), append(vms, vm)
		}
	}
	s.machine.read(func(state *intent.State) {
		for i, vm := range vms {
			_, tenant := state.TenantByID(vm.Key.Tenant())
			missing = append(missing, diagnosis.MissingPort{Tenant: tenant, VM: names[i], Port: vm.Port.Name(), Host: state.HostName(vm.Host)})
		}
	})
	return missing
}

// countUnwired is how many of those there are, by the hosts' word alone.
func (f *fleet) countUnwired(due route.Seq) (n int) {
	for _, seqs := range f.unwired() {
		older, _ := slices.BinarySearch(seqs, due+1)
		n += older
	}
	return n
}
